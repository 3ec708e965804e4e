package dev.tidemark.api;

/**
 * A vector whose components are each {@code step} times a digit from -127 to 127.
 *
 * <p>Rounding its {@link #floats} again changes nothing. So a value is rounded when it is parsed,
 * and stays the same through every patch, compaction and draft ({@code Int8VectorTest}).
 */
@SuppressWarnings("ArrayRecordComponent")
public record Int8Vector(float step, byte[] digits) {
  /** A step does without its lowest bits, so that its product with any digit is exact. */
  private static final int SPARE_BITS = Byte.SIZE;

  /** The nearest to a vector that is finite and has a direction. */
  public static Int8Vector of(float[] vector) {
    float largest = 0;
    for (float component : vector) {
      largest = Math.max(largest, Math.abs(component));
    }
    int bits = Float.floatToRawIntBits(largest / Byte.MAX_VALUE) + (1 << (SPARE_BITS - 1));
    float step = Float.intBitsToFloat(bits & (-1 << SPARE_BITS));
    var digits = new byte[vector.length];
    for (int i = 0; i < digits.length; i++) {
      digits[i] = (byte) Math.round(vector[i] / step);
    }
    return new Int8Vector(step, digits);
  }

  /** Writes its components, and returns {@code into}. */
  public float[] floats(float[] into) {
    for (int i = 0; i < digits.length; i++) {
      into[i] = step * digits[i];
    }
    return into;
  }
}
