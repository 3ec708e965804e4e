# The TypeScript client rounded a long beyond 2^53

**Found by** a model that compared the manual with the promises. The manual admitted it.

**How it showed.** `9007199254740993` was read as `9007199254740992`, in rows, facets, statistics and positions. A row that was read and written again changed. A `bigint` could not be written at all.

**Cause.** `JSON.parse` and `JSON.stringify`.

**Fix.** A whole number that a `number` cannot hold safely is read as a `bigint`, and a `bigint` is written as it is. A node prints every large `double` with an exponent, so those stay numbers.

| also weighed | why not |
| --- | --- |
| A `bigint` only where the number would print otherwise. | One code in a hundred would come as a number that is not its value. |
| A library for lossless JSON. | The client's first dependency, and a parser in JavaScript for every reply. |
| The source text that a reviver is given. | Node.js 20 lacks it. |

**Test.** "a whole number beyond 2^53 keeps its digits, both ways", which failed with plain `JSON.parse`, and the test on a real cluster.

**Cost.** The types of a filter's or facet's value, a statistic and a position now include `bigint`.
