# Two things that 0.3.0 left do not go on working

**Found by** the model that listed the known bugs of 0.4.0, from the journal and from what testers, also models, had seen by hand.

**Still open.** I tried neither fix. `LeftBy030Test` has a test for each that is expected to fail.

- **Writes that 0.3.0 saved behind a blocked rollback are dropped by the next one.** Later releases save no write there. These were built for the blocked edition's shards and fields, and their conditions belong to rows that nobody served, as [the carry-over](../carrying-a-publish-over.md) says. The upgrade steps say to cure such a rollback first.
- **0.3.0's pipeline gets 409 for a text field that a later release made.** It cannot build the second revision of an analyzer. Taking its index and rebuilding it would be code kept only for an old program. The changelog said that its seals go on working, and now says where they do not.
