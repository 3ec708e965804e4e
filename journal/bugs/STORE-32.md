# STORE-32: slow listings keep restarted coordinators closed

**Found by** a model that tried other examples of [STORE-30](STORE-30.md), on real processes. It is open.

**How it showed.** With every listing taking 6 s, a lone coordinator took its first write 39 s after it had restarted. With 25 s it took none in two minutes. Each is one run on a busy machine.

**Cause.** An exchange of notes lists `stores/` and then `groups/`. A lone coordinator waits for two exchanges, one to read its tally and one to raise it, so for four listings in a row. An exchange is given up after a minute, so by the code it never opens once listings take over 30 s.

**A way to fix it.** The names of the notes are their contents, so only a listing finds them. Notes under known names could be read, but that changes what the store holds.

**Test.** `SlowListingsTest.norDoesAGroupThatHasRestarted` is expected to fail.
