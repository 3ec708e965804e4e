package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against a real server, which {@code server/runtime/store/with-s3} starts. */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_S3", matches = ".+")
class S3StoreTest extends StoreContract {
  private static final String BUCKET = "test-" + UUID.randomUUID();
  private static final String OPTIONS = "?endpoint=" + System.getenv("TIDEMARK_TEST_S3");

  @BeforeAll
  static void createBucket() {
    try (S3Client s3 = S3Clients.create(S3Location.parse("s3://" + BUCKET + OPTIONS))) {
      s3.createBucket(request -> request.bucket(BUCKET));
    }
  }

  @Override
  String location() {
    return "s3://" + BUCKET + "/" + temp.getFileName() + OPTIONS;
  }

  @Test
  void aMissingBucketHasLostNothing() throws IOException {
    try (ObjectStore wrong = ObjectStore.open("s3://no-such-bucket" + OPTIONS)) {
      assertTransientFailure(wrong);
    }
  }

  @Test
  void listsAndDeletesMoreThanOneRequestHolds() throws IOException {
    var files = new ArrayList<>(List.of(FILE));
    for (int i = 0; i < 1_100; i++) {
      files.add("5/1-f" + i);
      store.put(files.getLast(), Payload.of(new byte[1]));
    }

    assertThat(store.list(null, 5_000).files()).containsExactlyInAnyOrderElementsOf(files);
    store.delete(files);
    assertThat(listAll(1_000)).isEmpty();
  }

  @Test
  void aVolumeListsNestedFoldersPastOneRequest() throws IOException {
    List<String> keys =
        IntStream.range(0, 1_100)
            .mapToObj(i -> "objects/%d/0-f%d.0".formatted(i % 110, i))
            .toList();
    try (var volume = new BucketVolume("s3://" + BUCKET + "/volume" + OPTIONS)) {
      for (String key : keys) {
        volume.put(key, file -> Files.write(file, new byte[1]));
      }

      assertThat(volume.list("objects/").keySet()).containsExactlyInAnyOrderElementsOf(keys);
    }
  }
}
