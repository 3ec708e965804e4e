package dev.tidemark.feeder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Tells a record from another that was later given its offset. */
record Mark(long offset, long timestamp, long checksum) {
  static Mark of(ConsumerRecord<String, byte[]> record) {
    var checksum = new CRC32C();
    checksum.update((record.key() + "\n").getBytes(UTF_8));
    checksum.update(Objects.requireNonNullElse(record.value(), new byte[0]));
    return new Mark(record.offset(), record.timestamp(), checksum.getValue());
  }
}
