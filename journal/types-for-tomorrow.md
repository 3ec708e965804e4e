# Types that leave room for tomorrow's file

## The problem

An import took the narrowest type that its first rows allowed, and a field's type is for good. Monday's whole prices made a `long`, and Tuesday's `12.50` was refused. A column that was empty on Monday became a `keyword`, so Tuesday's prices sorted as 106.00, 20.00, 9.50, with no warning. A pipe did both within one run, after its first 10,000 rows.

## Options

Only the last was built. The others were reasoned.

| option | why not |
| --- | --- |
| Retype the field when a value does not fit | Stored columns are typed, so it means rewriting every segment through a draft, in the middle of an import, with room for two copies. |
| A type "not known yet" in the catalog | Every client, filter and engine would have to know of it, for what adding a field later already does. |
| Always `double` | Ids come back as `1.2345678E7`, and lose digits past 2^53. |
| **Take the wide type, and decide nothing on no evidence** | |

So a number is a `double` unless its name says that it counts or identifies, or it is too long to print in full. Names such as `size` and `ean` make a `keyword` whatever today's values are. An empty column gets no field, and the import adds one when it has a value. A stream holds up to 10,000 rows from that value on, so that one value does not decide either.

The price is that the collection does not remember the empty column, so tomorrow's import cannot tell it from a new one. It used to refuse those. Now it adds them, unless the file also lacks a field: then `Price` may have become `Cost`, and adding it would wipe every price. A `long` that 0.3.0 chose is widened by `--replace`, which rewrites the rows anyway.

## Conventions come from the file

`1,300` and `05/03/2026` are unclear alone, but seldom in a file. The pass that infers fields also notes which decimal mark and which order the clear values prove. For a collection that exists there is no such pass, and making one always would cost a third more reading. So it is made only when an unclear value turns up.

Unclear dates used to become a keyword, with a warning. That was a trap, since the right flag on the next run changed nothing. They are now refused before anything is created.

## Markup is removed by the import

An analyzer that skips tags would have kept the HTML for display. But it doubles the list of analyzers, a highlight would still show escaped tags, and a build cuts texts at spaces, which tags contain. jsoup reads the cell instead, and `--keep-markup` is the way out. JSON strings are changed only in descriptions and whole paragraphs, since a program chose to write them.

## Wrong guesses

- We stopped looking for an XML file's rows at the first `item` with an id. In a product that lists its items, those became the rows. Now only the top of a feed ends the look early.
- `10-10-10` and `1.2.10` read as dates once years could have two digits. They need a time or `--dates`.
- `n/a` in a price is still refused, with the flag that accepts it. It may mean no price or a broken export, and an import replaces whole rows.
