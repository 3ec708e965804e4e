# LEASE-2: another node's short pause gave pinned cursors 410

**Found by** a model that tested final replies and cells.

**How it showed.** A node was paused for 5 s. Cursors beside small writes got 410 at once, and others when a second node restarted.

**Cause.** At each change of route, cursors ended their leases and took new ones on the copies of that route. A paused node is in none, so it let go of the version, and could not get it back.

**Fix.** A version has one lease for as long as it has cursors, and a change of route only adds copies to it. A page asks the route's copies first, and then the former ones, each copy by itself.

**Cost.** A node keeps a pinned version on its disk after its copy has moved away. A page that only a stopped former copy could answer gets 503, where it got 410.

**Test.** `QueryRouterTest.aCursorGoesOnFromItsFirstCopiesWhateverRoutesFollow`.
