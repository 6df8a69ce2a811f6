"""Checks of what the application's functions return and raise, without a cluster."""

import functools
import signal
import unittest
from collections import deque
from concurrent.futures import Future

from qgraph.callbacks import is_from_signal_handler, list_signal_handlers, require_completion


def raise_timeout(signal_number, frame):
    del signal_number, frame
    raise TimeoutError


class TimeLimit:
    def __call__(self, signal_number, frame):
        del signal_number, frame
        raise TimeoutError


class CallbacksTest(unittest.TestCase):
    def catch_timeout(self, function, *arguments):
        try:
            function(*arguments)
        except TimeoutError as error:
            return error
        self.fail("function has not raised TimeoutError")

    def is_handler_recognized(self, handler):
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, handler))
        handlers = list_signal_handlers()
        return is_from_signal_handler(self.catch_timeout(signal.raise_signal, signal.SIGUSR1), handlers)

    def test_check_of_a_result_calls_no_method_of_a_subclass(self):
        def fail_test(_):
            self.fail("the check has called a method of the result")

        for base in list, tuple, set, frozenset, deque, dict:
            subclass = type("Lazy", (base,), {"__iter__": fail_test, "values": fail_test})
            require_completion("function", [subclass({1: 2})])
            self.assertRaises(TypeError, require_completion, "function", subclass({Future(): 1}))

    def test_signal_handler_may_delete_its_arguments(self):
        self.assertFalse(is_from_signal_handler(self.catch_timeout(raise_timeout, 1, None), list_signal_handlers()))
        for handler in raise_timeout, functools.partial(raise_timeout), TimeLimit(), TimeLimit().__call__:
            self.assertTrue(self.is_handler_recognized(handler), handler)

    def test_signal_handler_may_delete_its_arguments_and_uninstall_itself(self):
        def raise_once(signal_number, frame):
            del signal_number, frame
            signal.signal(signal.SIGUSR1, signal.SIG_IGN)
            raise TimeoutError

        self.assertTrue(self.is_handler_recognized(raise_once))

    def test_function_that_shares_a_decorator_with_a_handler_is_no_handler(self):
        def decorate(function):
            return lambda *arguments: function(*arguments)

        def check_depot(depot_id):
            raise TimeoutError(depot_id)

        self.assertTrue(self.is_handler_recognized(decorate(raise_timeout)))
        self.assertFalse(is_from_signal_handler(self.catch_timeout(decorate(check_depot), int(signal.SIGUSR1)), list_signal_handlers()))

    @unittest.expectedFailure  # see the README's known issues
    def test_signal_handler_may_overwrite_its_frame_argument(self):
        def walk_stack(signal_number=None, frame=None):
            while frame:
                frame = frame.f_back
            raise TimeoutError

        self.assertTrue(self.is_handler_recognized(walk_stack))
