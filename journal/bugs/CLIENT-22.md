# CLIENT-22: the Java client's `as` changed numbers

**Found by** a model that tested the clients, as a lead.

**How it showed.** A price of 12.5 became 12 in a record's `int`, `long` or `BigInteger`, as in 0.4.0. Trying that showed a second fault, which no release has: 19.90 became the `BigDecimal` 19.9, and a long fraction lost its digits.

**Cause.** Jackson cuts fractions by default. The fix for camelCase names read the row into a tree, which holds doubles.

**Fix.** `OwnTypes` leaves the values as text until their type is known, and refuses a fraction that would be lost, naming the field. Jackson's own switch refuses 12.0 too, which would have broken programs that read whole numbers from a `double` field.

**Test.** `RawJsonTest`. Nine of its cases failed without the fix, such as "Expecting code to raise a throwable" for each kind of whole number.

**Cost.** A program that relied on the cut gets an exception.
