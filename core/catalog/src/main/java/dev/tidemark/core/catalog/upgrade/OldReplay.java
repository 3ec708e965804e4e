package dev.tidemark.core.catalog.upgrade;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionEdit;
import dev.tidemark.core.catalog.Written;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Counters;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.catalog.collection.Transfer;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.Version;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays a record with the meaning that it had when it was logged. Members begin at different
 * snapshots, so any other meaning would leave them with different catalogs ({@code EveryCutTest}).
 * That includes every field which the snapshots of that time lack: it must stay empty.
 *
 * <p>Up to format 4 the meaning goes by the format, and from then on by the feature level. Each
 * method takes the differences of one step, and passes the rest on to the next.
 */
record OldReplay(Catalog catalog, int format) {
  void replay(CatalogRecord record) {
    if (format <= 2) {
      inFormat2(record);
    } else if (format <= 4) {
      inFormat4(record);
    } else if (catalog.level() == FeatureLevels.FIRST) {
      atLevel1(record);
    } else if (catalog.level() == FeatureLevels.SECOND) {
      atLevel2(record);
    } else {
      catalog.replay(record); // It was planned just after the level rose, and encoded before.
    }
  }

  /** A definition took effect at once, and a draft noted none of its collection's changes. */
  private void inFormat2(CatalogRecord record) {
    switch (record) {
      case CatalogRecord.Redefined r -> {
        catalog.replay(r);
        CollectionState state = get(r.collection());
        amend(state, state.current().naming(null), state.next(), state.counters());
      }
      case CatalogRecord.Drafted r -> {
        List<String> leftOut = ownerOf(r.spec().name()).newestSpec().fieldsNotIn(r.spec());
        draft(r, leftOut, null);
      }
      default -> inFormat4(record);
    }
    if (record instanceof CatalogRecord.OfCollection r
        && catalog.collection(r.collection()).map(CollectionState::draft).isPresent()) {
      edit(r.collection(), edit -> edit.set(edit.draft().asInFormat2()));
    }
  }

  /** There were no tails, withdrawals or usage, and before format 4 no memory of drops. */
  private void inFormat4(CatalogRecord record) {
    switch (record) {
      case CatalogRecord.Dropped r when format < 4 -> catalog.remove(r.collection());
      case CatalogRecord.Saved r -> atLevel1(r.countingAs(new Written(0, 0)));
      case CatalogRecord.Drafted r -> {
        String name = r.spec().name();
        long began = format < 4 ? 0 : catalog.ageOf(name);
        draft(r, List.of(), ChangesSinceFork.from(rowsOf(ownerOf(name)), format == 4, began));
      }
      case CatalogRecord.Checkpointed r -> {
        var checkpoint = new Checkpoint(r.name(), rowsOf(get(r.collection())), r.expiresAt());
        edit(r.collection(), edit -> edit.keep(checkpoint));
      }
      case CatalogRecord.NextChosen _, CatalogRecord.Skipped _, CatalogRecord.RewriteOrdered _ -> {
        catalog.replay(record);
        forgetTail(get(((CatalogRecord.OfCollection) record).collection()));
      }
      default -> atLevel1(record);
    }
  }

  /** Nothing noted positions that might go back, and no writer's numbers were scoped. */
  private void atLevel1(CatalogRecord record) {
    switch (record) {
      case CatalogRecord.Published r -> {
        CollectionState draft = get(r.draft());
        SavedRows rows =
            Objects.requireNonNull(draft.draft())
                .published(rowsOf(draft), get(r.collection()), r.discards());
        edit(r.collection(), edit -> edit.openEdition(rows, draft.counters().change()));
      }
      case CatalogRecord.RolledBack r -> {
        SavedRows rows = get(r.collection()).checkpoint(r.checkpoint()).orElseThrow().rows();
        edit(r.collection(), edit -> edit.openEdition(rows, 0));
      }
      case CatalogRecord.Saved r -> {
        List<CatalogRecord.Write> writes = r.writes().stream().map(OldReplay::unscoped).toList();
        catalog.replay(
            new CatalogRecord.Saved(
                r.collection(),
                r.change(),
                r.keys(),
                r.digest(),
                writes,
                r.sources(),
                r.external(),
                r.written()));
        if (get(r.collection()).spec().opaque()) {
          edit(r.collection(), edit -> edit.replaceSeals(OldReplay::withoutPositions));
        }
      }
      case CatalogRecord.Appended r ->
          catalog.replay(
              new CatalogRecord.Appended(
                  r.collection(), r.lines(), r.patchCharge(), unscoped(r.write()), r.sources()));
      case CatalogRecord.Positioned r -> {
        List<Waiting> before = get(r.collection()).waiting();
        catalog.replay(r);
        edit(r.collection(), edit -> edit.replaceSeals(seal -> asWithdrawableAs(before, seal)));
      }
      default -> atLevel2(record);
    }
  }

  /** Planners up to 0.6.0 still served the drafts and stranded writes of far earlier releases. */
  private void atLevel2(CatalogRecord record) {
    switch (record) {
      case CatalogRecord.TailPromoted r ->
          edit(r.collection(), edit -> edit.promoteTail(r.length(), r.leaders()));
      case CatalogRecord.TailMeasured r ->
          edit(r.collection(), edit -> edit.measureTail(r.measure()));
      case CatalogRecord.Staged r when r.withStranded() -> {
        catalog.replay(r);
        addStranded(r.name());
      }
      case CatalogRecord.Spilled r -> {
        // Each is kept again, so that they stay in their order.
        List<Checkpoint> all = get(r.collection()).checkpoints();
        edit(r.collection(), edit -> all.forEach(each -> edit.keep(OldSpill.apply(r, each))));
      }
      case CatalogRecord.OfChangesSinceFork r -> {
        String name = r.collection();
        CollectionState draft = get(name);
        edit(
            name,
            edit ->
                OldDraftEdit.of(edit, draft, format).apply(r, ownerOf(name), catalog.ageOf(name)));
      }
      default -> catalog.replay(record);
    }
  }

  /** A compaction that joined a seal's rows with others left that seal withdrawable. */
  private static Waiting.Seal asWithdrawableAs(List<Waiting> before, Waiting.Seal seal) {
    Transfer now = seal.transfer();
    if (now != null
        && seal.opensEdition()
        && before.getFirst() instanceof Waiting.Seal old
        && old.transfer() != null) {
      var transfer =
          new Transfer(
              now.kind(),
              now.spec(),
              now.shards(),
              now.placedShards(),
              now.after(),
              old.transfer().withdrawable());
      return new Waiting.Seal(
          seal.number(), seal.segments(), transfer, seal.followed(), seal.alterations(), null);
    }
    return seal;
  }

  private static Waiting.Seal withoutPositions(Waiting.Seal seal) {
    return new Waiting.Seal(
        seal.number(), seal.segments(), seal.transfer(), seal.followed(), seal.alterations(), null);
  }

  private static CatalogRecord.Write unscoped(CatalogRecord.Write write) {
    return new CatalogRecord.Write(write.key(), write.digest(), write.numbered());
  }

  private SavedRows rowsOf(CollectionState state) {
    return rowsOf(state, format);
  }

  /**
   * Up to format 2 a copy took no waiting change but seals, and up to 4 none could be withdrawn.
   */
  static SavedRows rowsOf(CollectionState state, int format) {
    SavedRows rows =
        format <= 2
            ? SavedRows.of(
                state, state.waiting().stream().filter(Waiting.Seal.class::isInstance).toList())
            : SavedRows.of(state);
    return format <= 4
        ? new SavedRows(rows.spec(), rows.through(), rows.pieces(), rows.sources())
        : rows;
  }

  private void draft(
      CatalogRecord.Drafted record, List<String> leftOut, @Nullable ChangesSinceFork sinceFork) {
    catalog.createDraft(
        record.spec(),
        new Draft(record.fromCurrent(), record.follows(), 0, 0, false, leftOut, false, sinceFork),
        record.fromCurrent() ? rowsOf(ownerOf(record.spec().name())) : null);
  }

  /**
   * The writes' rows keep their numbers, and a worker converts them if the draft cannot read them.
   */
  private void addStranded(String draft) {
    CollectionSpec source = ownerOf(draft).newestSpec();
    boolean readable = get(draft).newestSpec().readsSegmentsOf(source);
    long number = get(draft).counters().change() + 1;
    edit(
        draft,
        edit -> {
          edit.convert(Transfer.Kind.FOLLOWED, source, OldCollections.stranded(ownerOf(draft)), 0);
          edit.set(edit.draft().afterOwn(number));
          edit.replaceSeals(
              it ->
                  readable && it.number() == number ? new Waiting.Seal(number, it.segments()) : it);
        });
  }

  private void forgetTail(CollectionState state) {
    Step next = state.next();
    Counters old = state.counters();
    amend(
        state,
        state.current().with(TailSpan.NONE),
        next == null ? null : new Step(next.version().with(TailSpan.NONE), next.changes()),
        new Counters(
            old.version(), old.change(), old.segment(), old.seal(), old.rewrite(), 0, null));
  }

  private void amend(CollectionState old, Version current, @Nullable Step next, Counters counters) {
    catalog.replace(
        new CollectionState(
            old.spec(),
            old.placement(),
            old.placedAt(),
            current,
            next,
            old.superseded(),
            old.waiting(),
            counters,
            old.checkpoints(),
            old.draft(),
            old.sources(),
            old.tail(),
            old.ageOffset(),
            old.furthest(),
            old.backedUp()));
  }

  private void edit(String name, Consumer<CollectionEdit> change) {
    var edit = new CollectionEdit(get(name));
    change.accept(edit);
    catalog.replace(edit.result());
  }

  private CollectionState get(String name) {
    return catalog.collection(name).orElseThrow();
  }

  private CollectionState ownerOf(String draft) {
    return get(DraftName.owner(draft));
  }
}
