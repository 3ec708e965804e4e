package dev.tidemark.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/**
 * Durations, to within 1%. Something that never finished counts as infinitely slow.
 *
 * @param histogram all of them in microseconds, in HdrHistogram's compressed form
 */
public record Distribution(
    long count,
    long unfinished,
    double p50Ms,
    double p99Ms,
    double p999Ms,
    double maxMs,
    String histogram) {
  /** Stands for infinity. */
  static final long NEVER_MICROS = TimeUnit.DAYS.toMicros(1);

  static Histogram newHistogram() {
    return new PackedHistogram(2 * NEVER_MICROS, 2);
  }

  static Distribution of(Histogram micros) {
    var encoded = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(encoded);
    return new Distribution(
        micros.getTotalCount(),
        micros.getCountAtValue(NEVER_MICROS),
        millisAt(micros, 50),
        millisAt(micros, 99),
        millisAt(micros, 99.9),
        millisAt(micros, 100),
        Base64.getEncoder().encodeToString(Arrays.copyOf(encoded.array(), length)));
  }

  static double millisAt(Histogram micros, double percentile) {
    long value = micros.getValueAtPercentile(percentile);
    return value >= NEVER_MICROS ? Double.POSITIVE_INFINITY : value / 1e3;
  }

  public double millisAt(double percentile) {
    return millisAt(decode(), percentile);
  }

  public long finished() {
    return count - unfinished;
  }

  public Distribution plus(Distribution other) {
    Histogram sum = newHistogram();
    sum.add(decode());
    sum.add(other.decode());
    return of(sum);
  }

  private Histogram decode() {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a report's histogram is damaged", e);
    }
  }
}
