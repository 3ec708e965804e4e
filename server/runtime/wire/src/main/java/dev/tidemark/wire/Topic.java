package dev.tidemark.wire;

/**
 * A kind of one-way message.
 *
 * @param id names it in frames, from the same ranges as a {@link Method}'s
 */
public record Topic<M>(int id, Codec<M> codec) {
  public static <M> Topic<M> of(int id, Class<M> type) {
    return new Topic<>(id, Codec.of(type));
  }
}
