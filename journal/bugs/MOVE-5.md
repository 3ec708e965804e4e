# MOVE-5: a create that got 409 took effect later

**Found by** a model that tested final replies and cells.

**How it showed.** A create's retry got 409, since another cell had the name. That collection was dropped, and the held-up first attempt created its own.

**Cause.** The directory's refusal came before the step that fences a call.

**Fix.** The node fences such a create, and asks the name's cell whether a twin came first. A token from before its name came to a cell is no good there either.

**Cost.** That 409 takes a log entry and two more calls, if the create has a token.

**Test.** `MovedNameTest.aCreateThatWasRefusedForItsNameTakesNoEffectLater` and `MovedCollectionTest.aCreateThatTookEffectIsNotRefusedOnceItsNameHasMoved`.
