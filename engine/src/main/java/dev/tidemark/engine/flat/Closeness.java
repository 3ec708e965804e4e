package dev.tidemark.engine.flat;

/** How a row's term stands to a word of a query. */
enum Closeness {
  EXACT(1),
  /** Another form of the word, or a synonym. */
  FORM(0.9f),
  COMPLETION(0.8f),
  /** The two halves of the word, written apart. */
  HALVES(0.9f),
  ONE_TYPO(0.6f),
  TWO_TYPOS(0.4f);

  /** What such a match counts for. */
  final float share;

  Closeness(float share) {
    this.share = share;
  }

  boolean isTypo() {
    return this == ONE_TYPO || this == TWO_TYPOS;
  }

  /** Whether it counts only in a row that lacks the word otherwise. */
  boolean isGuess() {
    return this == HALVES || isTypo();
  }

  /** Whether it is the same word, so that having it in several places adds to a row's score. */
  boolean addsUp() {
    return this == EXACT || this == FORM;
  }
}
