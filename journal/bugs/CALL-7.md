# A pinned cursor's last page could not be fetched again

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A reader that lost the reply with its last page asked again 3 s later, got 410, and had to start again.

**Cause.** A pin ends a second after its last page.

**Fix.** The node keeps the reply for 60 s (`LastPages`), and gives it again once the coordinators confirm that the collection is the same. To keep the pin that long would have held every finished export's version, and its place among the open cursors, for another minute.

**Test.** `PinsTest.theLastPageCanBeFetchedAgainUntilTheDrop` got "the pinned cursor has expired" without the fix.

**Cost.** Up to 16 MiB of a node's heap. Past that the oldest pages go early, and their readers get 410 as before. The first version caused [CALL-13](CALL-13.md).
