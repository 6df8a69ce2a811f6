# Every page of the board held the administrator's token

**Found by** a model that tried the board as a new user.

**Showed as** a request for the head office's token, which had the admin right, from each dispatcher's page. "Second window" opened as the
head office. People copy this example.

**Causes.** Each page created the indexes, the schema and the sample fleet if they were missing. The link had no `depot`.

**Fix.** The demo's process does that set-up before it says "ready". The head office may write `board/` and call the function, so the
demo issues no token with the admin right. The link keeps the depot.

Letting only the head office's page do the set-up was smaller, but a depot's page would be empty until then, and a browser would still be an
administrator.

**Stays.** The demo's stand-in for an identity provider asks for no password, so its user can choose the head office.

**Cost.** The demo starts after its indexes are built, not at the first page.

**Tests.** "a depot's page and its second window fetch only that depot's token" and "the servers refuse what the page does not offer" in
`examples/dispatch-board/test/depots_tls.test.ts`.
