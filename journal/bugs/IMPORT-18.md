# IMPORT-18: an upsert left the values of removed variants

**Found by** a model that set up a marketplace from the manual. Rank 1.

**How it showed.** A shirt had sizes S and M, both on sale. An `--upsert` gave it one variant, XL, without a `sale` key. The row then had size XL and the sale prices of S and M.

**Cause.** An array of objects became a field for each key, and a patch changed only the fields whose keys it had.

**Fix.** A patch that gives an array without one of its fields stops the import. `--flatten` removes those fields, and `--ignore` keeps them. To remove them unasked was the other option, as JSON Merge Patch does. But a feed that sends only `variants.stock` has the same form, and would erase every size. XML cannot show whether one element is an object or an array of one, so there any nested element counts.

**Test.** `ObjectArraysTest.aPatchLeavesNoValueOfTheObjectsThatItReplaces` and `norOfAKeyWhoseFieldHasNoDot`.
