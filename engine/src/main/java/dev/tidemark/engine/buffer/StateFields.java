package dev.tidemark.engine.buffer;

import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.model.Field;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of a state whose row exists, for one thread. It parses each line at most once. */
final class StateFields implements RowFields {
  private final RowState state;
  private final BufferBase base;
  private final RowParser parser;

  /** The base's row is under null. */
  private final IdentityHashMap<@Nullable RowState, RowFields> bySource = new IdentityHashMap<>(2);

  StateFields(RowState state, BufferBase base, RowParser parser) {
    this.state = state;
    this.base = base;
    this.parser = parser;
  }

  @Override
  public List<Field> fields() {
    return parser.spec().fields();
  }

  @Override
  public byte[] shape() {
    return Objects.requireNonNull(state.shape);
  }

  @Override
  public @Nullable Object at(int place) {
    return state.has(place)
        ? bySource.computeIfAbsent(state.sourceOf(place), this::read).at(place)
        : null;
  }

  private RowFields read(@Nullable RowState source) {
    return source == null ? base.fieldsOf(state.id, parser) : source.parse(parser).values();
  }
}
