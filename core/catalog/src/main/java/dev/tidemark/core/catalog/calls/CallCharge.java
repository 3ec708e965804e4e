package dev.tidemark.core.catalog.calls;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;

/**
 * What a call other than a write leaves in the catalog for some minutes, in receipts: its own, and
 * the {@link Revisions subjects} that it is the first to mark. Drafts that were made and discarded
 * under ever new names filled a coordinator's heap with those ({@code HeapSharesTest}).
 *
 * <p>A collection's calls have a share apart from its writes', so that a flood of writes does not
 * refuse the call that would end it.
 */
public record CallCharge(Catalog catalog, String share, long count) {
  /**
   * To be asked before the call is carried out.
   *
   * @throws TidemarkException with BACKLOG if the call has no room. A drop always has, since it
   *     frees more than it leaves, and so has a call about nodes or cells.
   */
  public static CallCharge admit(
      Catalog catalog, Call.Guarded<?> call, CatalogRecord.Called receipt) {
    String owner = DraftName.owner(Call.collectionOf(call));
    long subjects =
        receipt.subjects().stream().filter(it -> catalog.revisions().of(it) == 0).count();
    var charge =
        new CallCharge(
            catalog,
            "calls\n" + (catalog.collection(owner).isPresent() ? owner : ""),
            (call.call() instanceof Call.Switch ? 2 : 1) + Fences.RECEIPTS_PER_SUBJECT * subjects);
    if (!owner.isEmpty()
        && !(call.call() instanceof Call.Drop)
        && charge.isCrowded()
        && !catalog.receipts().hasShare(charge.share, charge.count, catalog.collections().size())) {
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "the catalog remembers too many recent calls like this one; send fewer, or give the coordinators a larger heap");
    }
    return charge;
  }

  /** To be called once it has been. */
  public void book() {
    if (isCrowded()) {
      catalog.receipts().chargeShare(share, count);
    }
  }

  private boolean isCrowded() {
    return catalog.receipts().size() + Fences.RECEIPTS_PER_SUBJECT * catalog.revisions().subjects()
        >= catalog.receipts().limit();
  }
}
