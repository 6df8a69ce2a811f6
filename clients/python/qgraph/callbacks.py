"""Checks of what the application's functions return and raise."""

import inspect
import itertools
import traceback
from collections.abc import AsyncGenerator, Awaitable, Generator
from concurrent.futures import Future
from types import FrameType


def require_completion(name: str, result: object, may_be_lazy: bool = False) -> None:
    """Raise TypeError if result, or an element of such a list, shows that the parameter name has returned before doing its work.

    may_be_lazy admits a generator or a map, for a function that has no effects.
    """
    values = result if isinstance(result, list | tuple) else [result]
    for kind in set(map(type, values)):
        if issubclass(kind, Awaitable | AsyncGenerator | Future) or (not may_be_lazy and issubclass(kind, Generator | map)):
            for coroutine in filter(inspect.iscoroutine, values):
                coroutine.close()  # avoids the warning that it was never awaited
            raise TypeError(f"{name} has returned a {kind.__name__} object, expected a synchronous function that finishes its work")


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
