package dev.tidemark.core.planner.state;

/**
 * One replica's part of its node's ledger, or the sum of all parts. Each is a charge in bytes.
 *
 * @param held all that the node is told to hold: retained versions, next and staged changes
 * @param staged how much of {@code held} is staged replacements
 * @param steady what is left once all that is reserved is current, and the rest has been freed
 * @param optional how much of {@code steady} can be evicted
 * @param kept what the other replicas come to with every saved seal, loaded yet or not
 * @param patchRoom how much of {@code kept} is set aside for rows that patches are yet to give
 * @param owed how much of {@code kept} cannot load until somebody makes room
 * @param expected what their creators expect them to grow by, which keeps no room from anything
 * @param tail what tail entries take, or will once the replica is active
 * @param indexRoom how much of {@code patchRoom} is for the indexes that rewrites are yet to add
 */
public record Share(
    long held,
    long staged,
    long steady,
    long optional,
    long kept,
    long patchRoom,
    long owed,
    long expected,
    long tail,
    long indexRoom) {
  public static final Share NONE = new Share(0, 0, 0, 0, 0, 0, 0, 0);

  /** One without a tail. */
  public Share(
      long held,
      long staged,
      long steady,
      long optional,
      long kept,
      long patchRoom,
      long owed,
      long expected) {
    this(held, staged, steady, optional, kept, patchRoom, owed, expected, 0, 0);
  }

  public static Share ofSaved(long bytes, long patchRoom) {
    return new Share(0, 0, 0, 0, bytes + patchRoom, patchRoom, 0, 0);
  }

  public Share plus(Share other, int sign) {
    return new Share(
        held + sign * other.held,
        staged + sign * other.staged,
        steady + sign * other.steady,
        optional + sign * other.optional,
        kept + sign * other.kept,
        patchRoom + sign * other.patchRoom,
        owed + sign * other.owed,
        expected + sign * other.expected,
        tail + sign * other.tail,
        indexRoom + sign * other.indexRoom);
  }

  /** What is kept for rows that exist. */
  public long firm() {
    return kept - patchRoom;
  }

  /** What the node is meant to keep. */
  public long planned() {
    return kept + expected;
  }

  /** What will be freed when its last reader has gone. */
  public long superseded() {
    return held - steady - staged;
  }
}
