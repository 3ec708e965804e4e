# A Shopify variant's delete reached all of its product's variants

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** With `--id 'Variant SKU'`, `_delete` on the first variant deleted all three, and a patch of its stock set all three.

**Cause.** A column that only a product's first line fills was taken for the product's, and copied to each variant.

**Fix.** `_delete`, `_patch` and `_revision` belong to their line. In a patch so does every column but the product's usual ones. Where a product is one row, such a key on a later line alone is refused, since it deleted the whole product.

**Test.** `MisreadsTest.aVariantsDeleteAndPatchAreItsOwn`. Without the fix both variants were deletes.

**Cost.** A patch must repeat a column of its own, such as a metafield, on each variant that is to get it.
