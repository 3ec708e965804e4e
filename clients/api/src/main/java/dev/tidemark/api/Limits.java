package dev.tidemark.api;

import dev.tidemark.model.CollectionSpec;

/** The stated limits on input. Anything past one is refused before it is saved or searched. */
public final class Limits {
  /** A body of rows, or a pipeline's change. */
  public static final int MAX_WRITE_BYTES = 32 << 20;

  /** Any other body. */
  public static final int MAX_REQUEST_BYTES = 1 << 20;

  /** The keys, values and brackets of a request. Only a pipeline's change can have so many. */
  public static final int MAX_JSON_TOKENS = 1 << 20;

  public static final int MAX_ROW_BYTES = 1 << 20;

  /** Of the different keyword values that a query looks for words in, on one node. */
  public static final int MAX_SEARCHED_KEYWORD_BYTES = 32 << 20;

  public static final int MAX_BATCH_ROWS = 200_000;
  public static final int MAX_ID_BYTES = 512;
  public static final int MAX_KEYWORD_BYTES = 4096;
  public static final int MAX_NESTING = 16;
  public static final int MAX_IDEMPOTENCY_KEY_CHARS = 128;

  public static final int MAX_NAME_CHARS = 64;
  public static final int MAX_FIELDS = CollectionSpec.MAX_FIELDS;
  public static final int MAX_COPIES = 16;
  public static final int MAX_DIMENSIONS = 4096;

  /** The settings of an opaque collection, or of one of its indexes, as JSON. */
  public static final int MAX_OPAQUE_BYTES = 16 << 10;

  /** The metadata of one segment or index of an opaque collection, as JSON. */
  public static final int MAX_METADATA_BYTES = 1 << 10;

  public static final int MAX_HITS = 1_000;

  /** All the rows of one answer. */
  public static final int MAX_PAGE_BYTES = 8 << 20;

  /** The answers to the searches of one call, as JSON. */
  public static final int MAX_ANSWERS_BYTES = 32 << 20;

  public static final int MAX_TEXT_CHARS = 1_024;

  /** The words of a query, where each pair of Chinese, Japanese or Korean characters is one. */
  public static final int MAX_QUERY_WORDS = 64;

  /** Those words with their parts, their joined forms and their synonyms. */
  public static final int MAX_EXPANSIONS = 512;

  public static final int MAX_SYNONYM_BYTES = 128;
  public static final int MAX_SYNONYM_GROUP = 32;
  public static final int MAX_SYNONYMS_CHARS = CollectionSpec.MAX_SYNONYMS_CHARS;

  /** The entries of a search's {@code phrases}, or of its {@code without}. */
  public static final int MAX_PHRASES = 256;

  /** All of those entries together. */
  public static final int MAX_PHRASES_CHARS = 4_096;

  public static final int MAX_BOOSTS = 32;
  public static final int MAX_WEIGHT = 1_000;
  public static final int MAX_OFFSET = 10_000;
  public static final int MAX_SEARCHES = 16;

  /** Those of a search's filter, of its scope or of all its boosts, nested ones too. */
  public static final int MAX_FILTERS = 64;

  /** How many of any, all and not may stand one inside the other. */
  public static final int MAX_FILTER_DEPTH = 5;

  public static final int MAX_IN_VALUES = 1_024;
  public static final int MAX_IDS = 1_000;
  public static final int MAX_SORTS = 4;
  public static final int MAX_FACETS = 16;
  public static final int MAX_FACET_BOUNDS = 1_000;
  public static final int MAX_FACET_SIZE = 10_000;
  public static final int MAX_CANDIDATES = 10_000;
  public static final int MAX_CURSOR_CHARS = 32 << 10;

  /** A longer timeout counts as this one. */
  public static final int MAX_TIMEOUT_MS = 120_000;

  /** The most collections on one page of a listing. */
  public static final int MAX_LISTED = 20_000;

  private Limits() {}
}
