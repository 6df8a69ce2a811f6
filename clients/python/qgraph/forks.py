"""Keeps a fork out of code that takes the locks of OpenSSL or the resolver, which a child would inherit in their locked state."""

import contextlib
import os
import threading
from collections.abc import Iterator

_fork_lock = threading.RLock()
# One for each running block of delay_forks, so that the blocks do not wait for each other.
_block_locks: set[contextlib.AbstractContextManager[bool]] = set()


@contextlib.contextmanager
def delay_forks() -> Iterator[None]:
    """Make a fork in another thread wait until the block has ended."""
    block_lock = threading.RLock()
    with block_lock:
        try:
            with _fork_lock:
                _block_locks.add(block_lock)
            yield
        finally:
            _block_locks.discard(block_lock)


def _wait_for_blocks() -> None:
    _fork_lock.acquire()
    for block_lock in list(_block_locks):
        with block_lock:
            pass


def _reset_locks() -> None:
    global _fork_lock
    _fork_lock = threading.RLock()
    _block_locks.clear()


if hasattr(os, "register_at_fork"):  # Windows has no fork
    os.register_at_fork(before=_wait_for_blocks, after_in_parent=lambda: _fork_lock.release(), after_in_child=_reset_locks)
