# ROW-36: a delete by filter waited for ever in a blocked draft

**Found by** the model that taught the model of every call to change fields. That model then sent no such deletes.

**How it showed.** A following draft met a write that it could not take. A delete by filter in it got a retryable 503 after 30 s, each time it was sent.

**Cause.** It first searches all that the draft has saved, and the draft never comes to serve that.

**Fix.** A draft's status marks that wait as `permanent`. While its search waits, the node asks for the status twice a second, and refuses the delete with a fenced 409 that names the row.

A following copy could not serve it, since it must see the collection's earlier writes. An empty draft could, from its own rows, but its publish would be refused for the same row anyway.

**Tests.** `RebuildTest.aDeleteByFilterInABlockedDraftIsRefused`. Without the fix both its cases got "the change that was asked for is not in service yet", after a minute each. The model of every call sends deletes by filter to all drafts again.

**Cost.** Until it is made again, such a draft takes deletes only by id.
