package dev.tidemark.feeder;

/** The feeder can no longer show that it misses and repeats nothing. Each says the way on. */
final class CannotGoOnException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private CannotGoOnException(String message) {
    super(message);
  }

  static CannotGoOnException expired(Partition partition, long offset) {
    return new CannotGoOnException(
        ("Kafka no longer has records that a collection may need, from offset %d of %s. Load that"
                + " partition's collections afresh, and delete %s to go on with the records that are left")
            .formatted(offset, partition.id, partition.file));
  }

  static CannotGoOnException truncated(Partition partition, long offset) {
    return new CannotGoOnException(
        ("Kafka has lost the end of %s: offset %d is not what was read there. New records may have"
                + " the offsets of saved ones. Roll that partition's collections back to before the"
                + " lost records, and delete %s. Or load them afresh, and feed them from a new topic")
            .formatted(partition.id, offset, partition.file));
  }

  static CannotGoOnException compacts(String topic) {
    return new CannotGoOnException(
        ("The topic %s is compacted. A record's key is its collection, so Kafka would keep only one"
                + " record of each. Set the topic's cleanup.policy to delete")
            .formatted(topic));
  }

  static CannotGoOnException compacted(Partition partition, long offset) {
    return new CannotGoOnException(
        ("A compaction has removed records of %s, at or after offset %d. Load the collections"
                + " afresh, and feed them from a new topic whose cleanup.policy is delete")
            .formatted(partition.id, offset));
  }

  static CannotGoOnException madeAgain(String topic) {
    return new CannotGoOnException(
        ("The topic %s was made again while it was being read. If the old one had unsaved records,"
                + " load their collections afresh. Then start the feeder again, to read the new one")
            .formatted(topic));
  }
}
