package dev.tidemark.sim.reference;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * All that is saved of one collection, and so all that a backup holds of it.
 *
 * @param keyed by number, the acknowledged calls whose idempotency keys may be sent again
 */
record Saved(
    Table table,
    int copies,
    List<List<String>> synonyms,
    Map<String, Draft> drafts,
    Map<String, Table> checkpoints,
    Map<Integer, Event> keyed) {
  static final int DEFAULT_COPIES = 2;

  static Saved created(Action.Create create) {
    Table table = Table.empty(create.shards(), create.opaque() ? Map.of() : Schema.FIRST);
    return new Saved(table, DEFAULT_COPIES, List.of(), Map.of(), Map.of(), Map.of());
  }

  /** After a change to the collection itself, which every draft must then account for. */
  Saved changed(Table changed, Draft.Entry entry) {
    return telling(changed, draft -> draft.with(entry));
  }

  /** The same, where the revision that a draft's own write left may have expired or not. */
  List<Saved> changedEitherWay(Table changed, Draft.Entry entry) {
    List<Saved> ways = List.of(changed(changed, entry));
    for (var each : drafts.entrySet()) {
      Draft draft = each.getValue();
      List<List<Line>> choices = Line.eitherWay(entry.lines(), draft::mayMeetOwnRevision);
      ways =
          ways.stream()
              .flatMap(
                  way ->
                      choices.stream()
                          .map(lines -> new Draft.Entry(false, entry.action(), lines, 0))
                          .map(taken -> way.withDraft(each.getKey(), draft.with(taken))))
              .toList();
    }
    return ways;
  }

  /** After a call that was acknowledged, and left the table as it was. */
  Saved touched() {
    return telling(table, Draft::overtake);
  }

  Saved restored() {
    return telling(table, Draft::afterRestore);
  }

  private Saved telling(Table changed, UnaryOperator<Draft> news) {
    var told = new TreeMap<>(drafts);
    told.replaceAll((_, draft) -> news.apply(draft));
    return new Saved(changed, copies, synonyms, told, checkpoints, keyed);
  }

  /** After a publish or a rollback, which leaves a checkpoint of what it replaced. */
  Saved switched(Table next, Event event) {
    return withCheckpoints(Maps.with(checkpoints, "before-" + event.change(), table))
        .changed(next, Draft.Entry.of(event.action()));
  }

  Saved withCopies(int count) {
    return new Saved(table, count, synonyms, drafts, checkpoints, keyed);
  }

  Saved withSynonyms(List<List<String>> groups) {
    return new Saved(table, copies, groups, drafts, checkpoints, keyed);
  }

  Saved withDraft(String name, Draft draft) {
    return new Saved(table, copies, synonyms, Maps.with(drafts, name, draft), checkpoints, keyed);
  }

  Saved withoutDraft(String name) {
    return new Saved(table, copies, synonyms, Maps.without(drafts, name), checkpoints, keyed);
  }

  Saved withOnly(Set<String> someDrafts) {
    var kept = new TreeMap<>(drafts);
    kept.keySet().retainAll(someDrafts);
    return new Saved(table, copies, synonyms, kept, checkpoints, keyed);
  }

  Saved withCheckpoints(Map<String, Table> all) {
    return new Saved(table, copies, synonyms, drafts, all, keyed);
  }

  Saved withKey(Event event) {
    return new Saved(
        table,
        copies,
        synonyms,
        drafts,
        checkpoints,
        Maps.with(keyed, event.request().number(), event));
  }

  /** What a search of the collection or of a draft may show, and nothing if there is no such. */
  List<Table> views(Request request) {
    return views(request, true);
  }

  /** What a delete by filter may take its matches from. */
  List<Table> beneath(Request request) {
    Draft draft = drafts.get(request.draft());
    return draft == null ? views(request) : draft.base();
  }

  /**
   * What a search may show, where it is known whether a publish of the draft may have been tried.
   */
  List<Table> views(Request request, boolean tried) {
    Draft draft = drafts.get(request.draft());
    return request.isLive() ? List.of(table) : draft == null ? List.of() : draft.views(tried);
  }
}
