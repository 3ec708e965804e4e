# Clients changed values in silence

**Found by** a model that tested clients and connectors.

**How it showed.** In Java, `as(Product.class)` read `salePrice` as 0. In TypeScript an invalid `Date` was sent as `null`, which removed a field or opened a range of a delete.

**Cause.** The Java mapper looked only for `sale_price`. In TypeScript `toJSON` ran before the check for values that JSON lacks.

**Fix.** `as` takes either spelling. TypeScript refuses an invalid date as it does NaN.

**Test.** `aRowsFieldsReachARecordInEitherCase` gave `salePrice=0.0` without the fix, and "an invalid date is not sent as null" failed.

**Cost.** `as` builds a tree first.
