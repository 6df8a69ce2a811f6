# Python swallowed a signal handler's exception

## How it showed

A model-run test limited a task's time with a SIGALRM handler that raises `TimeoutError`. The client took that for a failed connection, and repeated the commit.

## Cause

It caught every `OSError`. It also dropped a handler's exception if the run's reads had a conflict, or if resolving found an earlier request committed.

## Fix

A handler is recognised in the traceback: it is called with the interrupted frame as an argument. Its exception causes no retry, no rerun and no resolving. Comparing the elapsed time with the socket's timeout was not
chosen, because it covers one type, and only inside a request.

`socket.create_connection` itself drops an `OSError` while a host name has further addresses to try. So `Connection.connect` resolves the name, and passes it one address at a time.

## A handler that deletes its arguments

A second model-run test began its handler with `del signal_number, frame`, and the exception was swallowed again. Now a function that has deleted an argument counts as a handler if `signal.getsignal` returns it.

That missed a handler that had uninstalled itself. Only the main thread installs handlers, and they interrupt only that one. So the client lists them before each request and run, and looks for their code in the traceback.

**Tried, and undone.** 6c7fc643 also took a signal's number among the arguments for the frame, to find a handler that overwrites that, as a walk of the stack does. But all functions of one decorator share their code.
A model-run test decorated a handler of SIGTERM and a helper that got depot 15. The helper's exception from inconsistent reads then reached the caller without a validation, which is worse.

Taking every frame outside the standard library for a handler would end failover under libraries that replace sockets. Wrapping the installed handlers would change the application's global state.

**Cost.** A list takes 2 µs with `_signal.getsignal`, and 42 µs with the public wrapper. A request takes two.

**Open.** A handler that overwrites its frame argument is missed, because a direct call of the same function leaves the same traceback. So is one that hides its frame and is installed and removed inside one run of an update's function:
its exception is treated like the function's own, which a conflict replaces with a rerun.

## Test

The three `test_signal_handler_may_*`, of which `_overwrite_its_frame_argument` is expected to fail, and `test_function_that_shares_a_decorator_with_a_handler_is_no_handler`.
The two `test_exception_of_a_signal_handler_*`, and `test_connect_tries_the_next_address_unless_a_signal_handler_has_raised`.
