# In a browser, a read and a put erased the write of a slow inner `nest`

**Found by** an independent test of the clients.

**Symptom.** A nest at depth 2 put a key and waited 1.2 s while outer code read and put that key. Chromium committed without the nest's write. Node.js failed with `invalid`.

**Cause.** The put was attributed to the inner nest, and `recordPut` looked for missed overlays only there and in its parent. The root scope had made the read.

**Fix.** `recordPut` checks every ancestor, so both builds fail with `invalid`.

**Test.** `clients/typescript/test/nest_pairs.ts`.
