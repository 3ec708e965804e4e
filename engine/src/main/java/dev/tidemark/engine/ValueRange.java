package dev.tidemark.engine;

import dev.tidemark.api.DateValue;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The values that one operand of a checked filter stands for, as {@link SortableBytes} with both
 * ends included. A day without a time is all its instants, and anything else is just itself.
 */
@SuppressWarnings("ArrayRecordComponent")
public record ValueRange(byte[] first, byte[] last) {
  public static ValueRange of(Object operand) {
    return operand instanceof DateValue day && day.isDay()
        ? new ValueRange(
            SortableBytes.of(day),
            SortableBytes.ofLong(day.micros() + TimeUnit.DAYS.toMicros(1) - 1))
        : only(operand);
  }

  /** Here a day is its midnight. */
  public static ValueRange only(Object operand) {
    byte[] value = SortableBytes.of(operand);
    return new ValueRange(value, value);
  }

  /** Negative if the value is below it, zero if within, and positive if above. */
  public int placeOf(byte[] value) {
    return Arrays.compareUnsigned(value, first) < 0
        ? -1
        : Math.max(0, Arrays.compareUnsigned(value, last));
  }
}
