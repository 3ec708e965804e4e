# ROW-28: deletes by a list kept a draft from ever being published

**Found by** a model that recorded histories under faults.

**How it showed.** An empty draft had 200,000 rows, and the collection got a delete by a list of 1,000 values every 5 s. The publish still got 503 after 150 s, and its backlog grew.

**Cause.** A publish tests each of the draft's rows against each delete's filter. A condition went through its list value by value, and encoded each anew for each row.

**Fix.** `RowConditions` encodes and sorts its operands once, and searches the longer of the list and the row's values for each of the shorter.

**Test.** `FilterFoldTest.aReplayDoesNotGoThroughAListForEachRow`, which counts the bytes that are allocated. Without the fix it counted 138 MB for 5,000 rows, against a bound of 63.

**Cost.** None was measured. A replay's time is still the product of rows and deletes.
