package dev.tidemark.core.protocol;

/** What the searches of one collection or draft have taken of one node, since its last report. */
public record SearchUsage(String collection, long collectionId, long searches, long cpuMicros) {

  public SearchUsage plus(SearchUsage more) {
    return new SearchUsage(
        collection, collectionId, searches + more.searches, cpuMicros + more.cpuMicros);
  }
}
