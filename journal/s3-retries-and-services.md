# S3: retries, credentials, versions and Google Cloud Storage

## Problem

One closed connection, or 0.25 s of status 503, ended a restore, and a truncated body was reported as a damaged backup. A stalled download hung. Reading found four more faults: `AWS_ENDPOINT_URL_S3` was ignored,
credentials never changed, deletions in a versioned bucket only hid files, and minio-go sends an upload to `storage.googleapis.com` as one request, which needs a length that a full backup lacks.

## Options

- **Raise minio-go's `MaxRetries`.** It repeats requests only until their headers arrive, so it misses truncated and stalled bodies, in downloads and in listings.
- **The AWS SDK.** It resolves endpoints and credentials in one call. I did not try it: it adds about a dozen modules, would still need the resuming download, and I could not test it against Google.
- **One retry loop around minio-go's low-level calls.** Chosen. A download resumes with `Range`, and fails if the ETag changes. Its errors never wrap `io.ErrUnexpectedEOF`. Uploads send parts of a known length.

The instance metadata service is asked only with Amazon's endpoint. Otherwise a missing variable would send requests to a link-local address, for credentials that the service cannot accept.

Versions are deleted by name, after the ordinary deletions, so a policy without the extra permissions still expires files, and reports the rest. Versions of files within `--keep` stay, which is the protection that versioning is for.

## Not verified

Nothing ran against Amazon or Google. The Google test uses a mock behind that host name, which only shows that the library takes the multipart path. A minio-js issue (1302) reports that Google's listing of versions
comes back empty through such a client, so the manual asks for a lifecycle rule there.
