package dev.tidemark.feeder;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Ends a poll once it has unpacked enough. Kafka's own limits count records or compressed bytes, so
 * one poll of large records filled the heap ({@code KafkaFaultsTest}). When a deserializer refuses
 * a record, the consumer returns those before it, and offers it again at the next poll.
 */
final class PollLimit extends ByteArrayDeserializer {
  private long leftBytes;

  /** The first record is taken whatever its size. The consumer must have this deserializer. */
  ConsumerRecords<String, byte[]> poll(
      Consumer<String, byte[]> consumer, Duration wait, long maxBytes) {
    leftBytes = maxBytes;
    return consumer.poll(wait);
  }

  @Override
  public byte[] deserialize(String topic, Headers headers, ByteBuffer value) {
    if (leftBytes < 0) {
      throw new SerializationException("this poll is full");
    }
    leftBytes -= value.remaining();
    for (Header header : headers) {
      leftBytes -= header.value() == null ? 0 : header.value().length;
    }
    return super.deserialize(topic, headers, value);
  }
}
