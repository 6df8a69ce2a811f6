# A profile's endpoint was ignored

**Found by** a model's review of the manual, which admitted it.

**Showed as** nothing, until one looked: a backup with the credentials of a profile for a private store addressed Amazon S3. Likewise a
web identity went to Amazon's token service although `AWS_ENDPOINT_URL` or `AWS_ENDPOINT_URL_STS` named another.

**Cause.** The client library reads only credentials from a profile, and has its own default for the token service.

**Fix.** If neither the URL nor a variable names an endpoint, and the profile or its `services` section has an `endpoint_url`, the
command fails before any request. The two variables select the token service, as in AWS's tools.

Honouring the profile was rejected: the upgrade would silently move a running backup to another store, where a restore finds no history.

**Cost.** Such a profile needs `?endpoint=`, even if its `endpoint_url` is for another service.

**Tests.** `TestProfileWithAnEndpointIsRefused` sends no request. `TestWebIdentityIsSentToTheConfiguredEndpoint` can reach only its mock.

**Missed at first,** and found by a model-run test: `AWS_DEFAULT_PROFILE`, which AWS's command line also reads. It now selects the profile for
the check and for the credentials, unless `AWS_PROFILE` is set. `TestDefaultProfileVariableSelectsTheProfile` sends no request.
