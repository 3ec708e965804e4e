package dev.tidemark.core.planner.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.output.KeptStates;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.protocol.ToPeer;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndeletedFilesTest {
  private static final class Shell implements OutputBuffer.Io, KeptStates {
    long archived;

    @Override
    public long releasedThrough() {
      return archived;
    }

    @Override
    public boolean needs(String file) {
      return file.equals("1/0-kept");
    }

    @Override
    public KeptStates keptStates() {
      return this;
    }

    @Override
    public void append(RecordBatch batch) {}

    @Override
    public void confirm() {}

    @Override
    public void send(String peer, ToPeer message) {}
  }

  @Test
  void aFileWaitsUntilItsReleaseIsArchivedAndStaysIfAnEarlierStateNeedsIt() {
    var shell = new Shell();
    var output = new OutputBuffer(shell, new Catalog());
    var files = new UndeletedFiles(output);
    output.record(new CatalogRecord.Dropped("shop"));
    files.addAll(List.of("1/0-kept", "1/0-free"));
    assertThat(files.takeDeletable(10)).isEmpty();

    shell.archived = 1;
    assertThat(files.takeDeletable(10)).containsExactly("1/0-free");
  }
}
