# Two misreads got past the fixes of CLI-26

**Found by** a model that tested the fixes of [CLI-26](CLI-26.md).

**How it showed.** In HTML, `$19<sup>99</sup>` was saved as `$1999`, and so it was in XML inside another tag. A joined table's header became a row, and its rows filled the wrong fields, if it named the id otherwise or shared only the id.

**Cause.** Only XML's reader had the rule for raised digits, and it saw one element. A header had to have the id's name and one more.

**Fix.** Both readers mark where raised text starts, and one rule in `Markup` keeps digits apart. A line is taken for a header if its id is the id column's own name, or most of its cells are columns' names.

**Test.** `MisreadsTest.norDoTheyInText`, and two cases of `whatWouldNotBeSavedAsItWasWrittenIsRefused`. All five cases failed without the fix.

**Cost.** A row whose id is spelled just as its column is needs `--format csv`. A joined table whose header shares hardly a name cannot be told from rows.
