# `callJson` threw "not committed" after a commit

## How it showed

A model-run test called a function whose result was the text `booked`. It committed, and the caller got a `SyntaxError`, which the README defined as not committed.

## Cause and fix

The result was parsed outside the error contract. It now throws a `ResultDecodeError`, which has `committed` and the bytes, and is no `QGraphError`. That covers invalid UTF-8, which was silently replaced.
`call` also replaced a lone surrogate in its argument, and now refuses it, as `put` does. Go and Python return bytes, so they decode nothing.

## Test

"a result that is not JSON is reported as committed" and "a function's error has a code" in `calls.test.ts`.
