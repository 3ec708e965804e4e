# The fix of CLI-29 refused plain tables

**Found by** a model that tested the fix of [CLI-29](CLI-29.md).

**How it showed.** A row was refused as "the start of another file": `A4,5.00,2.50,1.00` under `sku,100,250,500`, and `E-2,Bob,Manager,Cy,No,Oslo` under `No,Name,Role,Manager,Remote,Office`.

**Cause.** Without its punctuation, the price 2.50 was the name 250. The answer `No` was the id's name, which with one more name makes a header.

**Fix.** A cell with no letter is compared as it is written. Numbers count as names only beside a name with letters, since counts under `1,2,3,4,5` had been refused too. `No` and `N` count for no more than another column's name.

**Test.** `MisreadsTest.aRowMayHaveColumnsNamesAsValues`. Its six new cases failed without the fix.

**Cost.** A joined header that renames the id and shares only numbers, such as years, passes for a row. So does one that moves an id called `No` and shares at most half of its names.
