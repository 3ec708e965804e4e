# ROW-43: a nightly rebuild erased the rows' revisions

**Found by** a model that used 0.6.0 as a marketplace would.

**How it showed.** A feed set a price of 99 at revision 100. `import --replace` brought the same price without a revision. The feed then repeated revision 50, and the price was 3.

**Cause.** A publish gave a draft that began empty only the revisions of *deleted* rows, and only for ids that the draft did not have.

**Fix.** It now takes them all. [The design](../revisions-in-drafts.md) has the rule and its costs.

**Test.** `CarriedRevisionsTest` checks random histories against a model, and `RebuiltRevisionsTest` has other shards and fields, a sleeper and the command. The model-based test and the simulator have the new rule.
