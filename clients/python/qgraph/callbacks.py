"""Checks of what the application's functions return and raise."""

import inspect
import itertools
import traceback
from collections import deque
from collections.abc import AsyncGenerator, Awaitable, Generator, Iterator
from concurrent.futures import Future
from multiprocessing.pool import AsyncResult
from types import FrameType
from typing import Any

_CONTAINER_TYPES = (list, tuple, set, frozenset, deque, dict)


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
    """Yield the instances of types among root and its nested containers, which may form a cycle."""
    values: list[Any] = [root]
    visited_ids: set[int] = set()
    while values:
        kinds = set(map(type, values))
        if matching_kinds := {kind for kind in kinds if issubclass(kind, types)}:
            yield from (value for value in values if type(value) in matching_kinds)
        if not (container_kinds := {kind for kind in kinds if issubclass(kind, _CONTAINER_TYPES)}):
            return
        containers = {id(value): value for value in values if type(value) in container_kinds and id(value) not in visited_ids}
        visited_ids.update(containers)
        values = list(itertools.chain.from_iterable(containers.values()))
        values.extend(itertools.chain.from_iterable(each.values() for each in containers.values() if isinstance(each, dict)))


def _has_succeeded(value: object) -> bool:
    if isinstance(value, Future):
        return value.done() and not value.cancelled() and value.exception() is None
    return isinstance(value, AsyncResult) and value.ready() and value.successful()


def is_from_signal_handler(error: BaseException) -> bool:
    """Report whether a signal handler has raised error, which may have any type, such as a socket's TimeoutError.

    A handler appears in the traceback as a callee of the interrupted frame, and has that frame as an argument.
    """
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    return any(argument is caller for caller, callee in itertools.pairwise(frames) for argument in _list_arguments(callee))


def _list_arguments(frame: FrameType) -> list[object]:
    names, variadic_name, _, values = inspect.getargvalues(frame)
    variadic = values.get(variadic_name or "")
    return [*map(values.get, names), *(variadic if isinstance(variadic, tuple) else ())]
