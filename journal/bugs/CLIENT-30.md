# CLIENT-30: the TypeScript client took a redirected change for saved

**Found by** a model that read the client. Another then showed it against a scripted proxy.

**How it showed.** A proxy answered `addSynonyms` with 301. The call succeeded, though no node had got its body.

**Cause.** `fetch` follows redirects, and after 301, 302 or 303 it sends a POST as a GET. The Java and Python clients follow none.

**Fix.** A redirect is reported as any other reply that is not Tidemark's.

**Cost.** A program whose URL is redirected by 307 or 308 must now be given the final URL.

**Test.** In `client.test.ts`, "a redirect is an error".
