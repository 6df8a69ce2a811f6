# Python's query stopped at 1,000 results

## How it showed

A model-run test ported a query without a limit from Go, and silently got only the first 1,000 objects.

## Cause and fix

It was one HTTP request, with that API's default. It now follows the cursor in pages of 10,000, each with a condition, and raises an error above 100,000 results, as Go does.

## Test

`test_query_without_a_limit_returns_all_results`.
