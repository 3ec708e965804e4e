package dev.tidemark.api;

/** The HTTP headers that are Tidemark's own. */
public final class Headers {
  /** Makes a repeated write the same change. */
  public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  /** A call's write token. The reply to a write has one for the next. */
  public static final String WRITE_TOKEN = "Tidemark-Write-Token";

  /** With any value, asks for {@link #ENTRIES}: on a search, or a write where there are cells. */
  public static final String WANT_ENTRIES = "Tidemark-Want-Entries";

  /** The URLs of the collection's entries, separated by spaces. */
  public static final String ENTRIES = "Tidemark-Entries";

  /** With any value: a list may leave out cells that do not answer, and then names them. */
  public static final String ALLOW_PARTIAL = "Tidemark-Allow-Partial";

  /** A write's position in its source. */
  public static final String SOURCE = "Tidemark-Source";

  /** In a reply, the node's cluster. In a request, the only cluster that may answer. */
  public static final String CLUSTER = "Tidemark-Cluster";

  private Headers() {}
}
