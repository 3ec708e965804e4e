package dev.tidemark.feeder;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Bookmark} for each partition, and one file that lists the partitions. */
final class BookmarkFolder {
  private static final Logger LOG = LoggerFactory.getLogger(BookmarkFolder.class);

  /**
   * @param partitions how many were known of each topic that has had the name, by its id
   */
  private record Known(int format, Map<String, Integer> partitions) {}

  private final Path folder;
  private final Path list;
  private final Topic topic;
  private final Map<String, Integer> known = new HashMap<>();

  BookmarkFolder(Path folder, Topic topic) {
    this.folder = folder;
    this.topic = topic;
    list = folder.resolve(topic.name + ".topic");
    if (Files.exists(list)) {
      known.putAll(JsonFiles.read(list, Known.class).partitions());
    }
    // Bookmarks of format 1 had no list.
    for (int number = 0; Files.exists(fileOf(topic.id, number)); number++) {
      known.merge(topic.id, number + 1, Math::max);
    }
  }

  /**
   * A partition that is new since an earlier look is needed from offset 0. Only at the first look,
   * or once its bookmark was deleted, does it start at whatever Kafka has left.
   */
  List<Partition> open(int from, int to) {
    var opened = new ArrayList<Partition>();
    for (int number = from; number < to; number++) {
      Path file = fileOf(topic.id, number);
      if (!Files.exists(file)) {
        boolean isNew = !known.isEmpty() && number >= known.getOrDefault(topic.id, 0);
        long start = isNew ? 0 : topic.startOf(new TopicPartition(topic.name, number));
        if (start > 0) {
          LOG.warn("Without {}, nothing shows if records below offset {} were saved", file, start);
        }
        JsonFiles.write(file, Bookmark.at(start));
      }
      opened.add(read(topic.id, number));
    }
    known.merge(topic.id, to, Math::max);
    JsonFiles.write(list, new Known(Bookmark.FORMAT, known));
    return opened;
  }

  /** Those of deleted topics that had this one's name. */
  List<Partition> formerPartitions() {
    var former = new ArrayList<Partition>();
    known.forEach(
        (id, count) -> {
          for (int number = 0; number < count && !id.equals(topic.id); number++) {
            if (Files.exists(fileOf(id, number))) {
              former.add(read(id, number));
            }
          }
        });
    return former;
  }

  private Partition read(String topicId, int number) {
    Path file = fileOf(topicId, number);
    var id = new TopicPartition(topic.name, number);
    return new Partition(id, "kafka:" + topicId + ":" + number, file, Bookmark.read(file));
  }

  private Path fileOf(String topicId, int number) {
    return folder.resolve("kafka-" + topicId + "-" + number + ".json");
  }
}
