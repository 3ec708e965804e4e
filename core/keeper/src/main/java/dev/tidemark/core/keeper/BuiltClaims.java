package dev.tidemark.core.keeper;

import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The ledger's references on behalf of one slice's extensions: one claim for each piece that the
 * node has built and any of them holds. Lengths share nearly all their pieces, so one more touches
 * the ledger only for those that it changes.
 */
final class BuiltClaims {
  private static final class Held {
    final Piece piece;
    final ObjectClaim claim = new ObjectClaim(Purpose.CURRENT, () -> {});
    int references;

    Held(Piece piece) {
      this.piece = piece;
    }
  }

  private final ResidentLedger ledger;
  private final Account account;
  private final PinnedSnapshot<?> base;

  /** A piece passes from length to length as the same object, and is dear to compare. */
  private final IdentityHashMap<Piece, Held> byPiece = new IdentityHashMap<>(0);

  private final Map<PinnedSnapshot<?>, List<Held>> byExtension = new HashMap<>();

  BuiltClaims(ResidentLedger ledger, Account account, PinnedSnapshot<?> base) {
    this.ledger = ledger;
    this.account = account;
    this.base = base;
  }

  /** Has an extension hold these too. */
  void add(PinnedSnapshot<?> extension, List<Piece> pieces) {
    List<Held> own = byExtension.computeIfAbsent(extension, _ -> new ArrayList<>());
    for (Piece piece : pieces) {
      Held held = byPiece.computeIfAbsent(piece, this::take);
      held.references++;
      own.add(held);
    }
  }

  /** Has it hold just these. It takes the new references before it drops the old. */
  void replace(PinnedSnapshot<?> extension, List<Piece> pieces) {
    List<Held> before = Objects.requireNonNull(byExtension.remove(extension));
    add(extension, pieces);
    before.forEach(this::drop);
  }

  void release(PinnedSnapshot<?> extension) {
    Objects.requireNonNull(byExtension.remove(extension)).forEach(this::drop);
  }

  /** What the base has built, it holds itself. */
  private Held take(Piece piece) {
    var held = new Held(piece);
    if (!base.patched.contains(piece)) {
      ledger.take(held.claim, base.spec, account, piece.content().objects());
    }
    return held;
  }

  private void drop(Held held) {
    if (--held.references == 0) {
      byPiece.remove(held.piece);
      ledger.release(held.claim);
    }
  }
}
