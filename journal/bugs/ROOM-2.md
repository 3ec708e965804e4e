# ROOM-2: Merging saved writes makes them too large to load

**Found by** a model that tested patches and drafts.

**How it showed.** A node was down for 80 s, while a feed saved 3 MB of rows with quantized vectors, and patches of their prices. The merge of that backlog took 31 MB, and never loaded.

**Cause.** A merge kept a row and its patches as lines of text. Nothing weighed its output.

**Fix.** A merge that grows must fit on every copy's node, up or down. Otherwise it is discarded, and its seals load as they are. A plain row and its patches now also merge into one plain row. A seal that an earlier release merged, and that lacks room, is merged once more.

**Cost.** A backlog whose merge was discarded loads seal by seal.

**Tests.** `RoomCheckTest` and `RewriteSizeTest`.
