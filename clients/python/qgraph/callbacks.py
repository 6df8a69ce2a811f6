"""Checks of what the application's functions return and raise."""

import _signal  # type: ignore[import-not-found]
import functools
import inspect
import itertools
import signal
import traceback
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Generator, Iterator
from concurrent.futures import Future
from multiprocessing.pool import AsyncResult
from types import CodeType, FrameType
from typing import Any

_SIGNAL_NUMBERS = tuple(map(int, signal.valid_signals()))
_CONTAINER_TYPES: tuple[Any, ...] = (list, tuple, set, frozenset, deque, dict)


def require_completion(name: str, result: object, may_be_lazy: bool = False) -> None:
    """Raise TypeError if result, or a value in its nested containers, shows that the parameter name has not finished its work.

    may_be_lazy admits a generator or a map, for a function that has no effects.
    """
    deferred_types = (Awaitable, AsyncGenerator, Future, AsyncResult, *(() if may_be_lazy else (Generator, map)))
    if unfinished := [value for value in _find_instances(result, deferred_types) if not _has_succeeded(value)]:
        for coroutine in filter(inspect.iscoroutine, unfinished):
            coroutine.close()  # avoids the warning that it was never awaited
        kind = type(unfinished[0]).__name__
        raise TypeError(f"{name} has returned a {kind} object, expected a synchronous function that finishes its work")


def _find_instances(root: object, types: tuple[type, ...]) -> Iterator[object]:
    """Yield the instances of types among root and its nested containers, which may form a cycle. It calls no method of a subclass."""
    values: list[Any] = [root]
    visited_ids: set[int] = set()
    while values:
        kinds = set(map(type, values))
        if matching_kinds := {kind for kind in kinds if issubclass(kind, types)}:
            yield from (value for value in values if type(value) in matching_kinds)
        if not (bases := {kind: base for kind in kinds for base in _CONTAINER_TYPES if issubclass(kind, base)}):
            return
        containers = {id(value): value for value in values if type(value) in bases and id(value) not in visited_ids}
        visited_ids.update(containers)
        values = list(itertools.chain.from_iterable(bases[type(each)].__iter__(each) for each in containers.values()))
        values.extend(itertools.chain.from_iterable(dict.values(each) for each in containers.values() if bases[type(each)] is dict))


def _has_succeeded(value: object) -> bool:
    if isinstance(value, Future):
        return value.done() and not value.cancelled() and value.exception() is None
    return isinstance(value, AsyncResult) and value.ready() and value.successful()


def list_signal_handlers() -> list[object]:
    """Return the installed handler of each signal. signal.getsignal converts each to an enum, and takes 20 times as long."""
    return list(map(_signal.getsignal, _SIGNAL_NUMBERS))


def is_from_signal_handler(error: BaseException, earlier_handlers: list[object]) -> bool:
    """Report whether a signal handler has raised error, which may have any type, such as a socket's TimeoutError.

    earlier_handlers is from list_signal_handlers before the failed operation, because a handler may uninstall itself.
    """
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    handler_codes = [_find_code(handler) for handler in earlier_handlers + list_signal_handlers() if callable(handler)]
    return any(_is_handler_call(caller, callee, handler_codes) for caller, callee in itertools.pairwise(frames))


def _is_handler_call(caller: FrameType, callee: FrameType, handler_codes: list[CodeType | None]) -> bool:
    """Report whether callee has the interrupted frame as an argument, or has deleted an argument and is in handler_codes."""
    names, variadic_name, _, values = inspect.getargvalues(callee)
    variadic = values.get(variadic_name or "")
    if any(argument is caller for argument in (*map(values.get, names), *(variadic if isinstance(variadic, tuple) else ()))):
        return True
    has_deleted_argument = any(name and name not in values for name in (*names, variadic_name))
    return has_deleted_argument and any(code is callee.f_code for code in handler_codes)


def _find_code(handler: object) -> CodeType | None:
    while isinstance(handler, functools.partial):
        handler = handler.func
    if callable(handler) and not inspect.isroutine(handler):
        handler = handler.__call__
    return getattr(handler, "__code__", None)
