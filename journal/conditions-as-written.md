# A condition is saved as it was written

## The problem

0.4.0 saved a condition in the form in which it tested it: values in their field's type, fractions rounded for a whole field, and each day spelled out as two instants. Five bugs came of that. The form meant something else under another type ([ROW-1](bugs/ROW-1.md), [ROW-2](bugs/ROW-2.md)), was six times as long ([ROW-7](bugs/ROW-7.md)), took 128 times the heap in a search ([ROW-8](bugs/ROW-8.md)), and was deeper than nodes would read ([ROW-9](bugs/ROW-9.md)).

Now a line keeps its caller's words. They are checked against the definition of the segment that holds them whenever they are judged. `ValueRange` is the one place that says what a day is, for columns and for single rows.

## What earlier releases saved

A bare day that 0.3.0 saved means midnight, and a bound that 0.4.0 saved may have been rounded. Neither can be told from the text. So a step has a flag, `asWritten`, and an object with such a step has format 5. A step without it keeps its old meaning, also through folds and conversions.

## A delete by filter under another type

A copy with no writes of its own takes outcomes, so the question arises only in a draft with its own rows. The options were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Run the written filter under the new type. | `eq "2025-06-01"` is a whole day as a date and one string as a keyword. Rows that the collection deleted would come back. |
| Read the draft's values as the old type, and test those. | 0.99 is no `long`, so the commonest change of type would always be refused. |
| Refuse any change of type. | `import --replace` widens a field by itself, and would fail beside a stream that deletes. |
| **Run it where both types order its operands alike, and refuse otherwise.** | Chosen. That is `long` and `double` with numbers under 2⁵³, and `exists` under any type. |

## Drafts that 0.4.0 began

What a record does to a trail is part of replaying the log, so the new rule cannot apply to old records. Telling them apart by each record's format would have left a draft half judged by each rule, and no way to know. The trail instead says which release began it. An old one goes on by the old rule, and its publish is refused if that may have gone wrong.
