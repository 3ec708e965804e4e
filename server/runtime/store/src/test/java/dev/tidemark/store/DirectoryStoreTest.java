package dev.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class DirectoryStoreTest extends StoreContract {
  @Override
  String location() {
    return temp.resolve("new/store").toString();
  }

  @Test
  void aFailedUploadLeavesNothing() throws IOException {
    var cutShort = new Payload(10, () -> new ByteArrayInputStream(new byte[5]));

    assertThatThrownBy(() -> store.put("1/1-a", cutShort)).isInstanceOf(IOException.class);
    assertThat(listAll(10)).containsExactly(FILE);
    assertThat(Path.of(location(), "uploads")).isEmptyDirectory();
  }

  @Test
  void aSweepClearsOnlyStaleUploadsAndSkipsForeignFiles() throws IOException {
    Path fresh = Files.createFile(Path.of(location(), "uploads/fresh.tmp"));
    Path stale = Files.createFile(Path.of(location(), "uploads/stale.tmp"));
    Files.setLastModifiedTime(stale, FileTime.fromMillis(0));
    Files.createFile(Path.of(location(), "12/notes.txt"));
    Files.createFile(Path.of(location(), "README"));

    assertThat(listAll(1)).containsExactly(FILE);
    assertThat(fresh).exists();
    assertThat(stale).doesNotExist();
  }

  @Test
  void aDroppedCollectionLeavesNoFolder() throws IOException {
    store.delete(List.of(FILE));
    assertThat(Path.of(location(), "12")).doesNotExist();

    Path older = Files.createDirectory(Path.of(location(), "13"));
    assertThat(listAll(10)).isEmpty();
    assertThat(older).doesNotExist();
  }

  @Test
  void itsEmptyFolderForUploadsIsMadeAgain() throws IOException {
    store.mark(new StoreId(1, 1));
    Files.delete(Path.of(location(), "uploads"));

    store.put("1/1-again", Payload.of(new byte[1]));

    assertThat(Path.of(location(), "1/1-again")).exists();
  }

  @Test
  void anUnmountedStoreHasLostNothing() throws IOException {
    Files.move(Path.of(location()), temp.resolve("elsewhere"));

    assertTransientFailure(store);
  }

  @Test
  void readsThatFailOrAreDamagedOnTheWayLoseNothing() throws IOException {
    store.setConditions(StoreConditions.parse("error=1"));
    assertTransientFailure(store);
    store.setConditions(StoreConditions.parse("truncate=1"));
    assertTransientFailure(store);
    store.setConditions(StoreConditions.parse("corrupt=1"));
    assertTransientFailure(store);
    store.setConditions(StoreConditions.parse("slow,error=0,link_mb_s=50"));
    assertThat(store.read(ROWS)).isEqualTo(bytesOf(ROWS));
  }

  @Test
  void aHungReadEndsWhenInterrupted() {
    store.setConditions(StoreConditions.parse("hang=1"));
    var read = new FutureTask<>(() -> store.read(ROWS));
    Thread.startVirtualThread(read).interrupt();

    assertThatThrownBy(read::get).hasCauseInstanceOf(InterruptedIOException.class);
  }

  @Test
  void conditionsReadBackAndRefuseNonsense() {
    assertThat(StoreConditions.parse(StoreConditions.SLOW.toString()))
        .isEqualTo(StoreConditions.SLOW);
    for (String text : List.of("fast", "error=2", "error=x", "p50_ms=-1", "hang=NaN")) {
      assertThatThrownBy(() -> StoreConditions.parse(text))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void aFolderThatCannotBeReadDoesNotFailAListing() throws IOException {
    Path foreign = Files.createDirectory(Path.of(location(), "lost+found"));
    Files.createFile(foreign.resolve("unseen"));
    DirectoryBackend.Lister refusing =
        folder -> {
          if (folder.equals(foreign)) {
            throw new AccessDeniedException(folder.toString());
          }
          return DirectoryBackend.entries(folder);
        };
    try (var backend = new DirectoryBackend(Path.of(location()), refusing)) {
      assertThat(backend.list("", "", 10)).containsExactly(FILE);
    }
  }
}
