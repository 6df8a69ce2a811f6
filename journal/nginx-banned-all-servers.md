# nginx refused everything for 10 s

## How it showed

A model-run test restarted three servers in turn behind `deploy/nginx.conf`, and got 502 for 8 to 10 s after all were healthy. Three gRPC-Web commits with a failed condition on an object of 3.9 KB did the same.

## Cause

One failure bans a server for 10 s, also the last one. A gRPC-Web error has its detail in the header, which exceeded nginx's buffer of 4 KiB, and that counts as a failure.

## Fix

The buffer has 16 KiB. Each server is listed again as a `backup` that is never banned. `max_fails=0` alone was not chosen: a hung server would then cost every third request its connect timeout.

## Test

`TestProxyServesRightAfterEachServerHasFailed` and `TestProxyPassesALargeFailureDetail`.
