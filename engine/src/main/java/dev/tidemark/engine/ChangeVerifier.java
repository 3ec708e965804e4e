package dev.tidemark.engine;

import static dev.tidemark.engine.InvalidObjectException.require;
import static dev.tidemark.engine.InvalidObjectException.requireIntact;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Checks a change from a user's pipeline, so that no node ever has to distrust an object. */
final class ChangeVerifier {
  private final Engine engine;
  private final CollectionSpec spec;
  private final ObjectSource source;
  private final RowMerge merge;

  ChangeVerifier(Engine engine, CollectionSpec spec, ObjectSource source) {
    this.engine = engine;
    this.spec = spec;
    this.source = source;
    this.merge = new RowMerge(engine, spec, source);
  }

  void verify(Change change, Function<Long, Optional<Segment>> current) throws IOException {
    switch (change) {
      case Change.Seal seal -> {
        for (SealedRow row : rowsOf(seal.segments()).values()) {
          require(row.seal() == SealedRow.UNNUMBERED, "a seal's rows cannot have seal numbers");
        }
      }
      case Change.Compact compact -> {
        var inputs = new ArrayList<Piece>();
        for (Change.Input input : compact.inputs()) {
          inputs.add(new Piece(segment(current, input.segment()), input.shards()));
        }
        checkSameRows(inputs, rowsOf(compact.outputs()));
      }
      case Change.Swap swap -> {
        Index index = swap.index();
        Field field = Checks.field(spec, "index", index.field());
        Content content = segment(current, swap.segment()).content();
        checkIndex(index, IndexLabel.of(field, index.settings(), content), merge.all(content));
      }
      case Change.Fold _ -> throw Checks.bad("only the cluster itself folds seals");
    }
  }

  private static Segment segment(Function<Long, Optional<Segment>> current, long id) {
    return current
        .apply(id)
        .orElseThrow(
            () ->
                new TidemarkException(ErrorCode.CONFLICT, "segment " + id + " is not in current"));
  }

  /** The outputs must hold exactly the newest row or delete of each id of the inputs. */
  private void checkSameRows(List<Piece> inputs, Map<String, SealedRow> outputs)
      throws IOException {
    List<SealedRow> expected = merge.survivors(inputs, null);
    for (SealedRow row : expected) {
      SealedRow kept = outputs.get(row.idText());
      require(
          kept != null && kept.seal() == row.seal() && Arrays.equals(kept.json(), row.json()),
          "the outputs lose or change id %s",
          Checks.quote(row.idText()));
    }
    require(outputs.size() == expected.size(), "the outputs have rows that the inputs lack");
  }

  private Map<String, SealedRow> rowsOf(List<Content> segments) throws IOException {
    var byId = new HashMap<String, SealedRow>();
    for (Content content : segments) {
      List<SealedRow> rows = checkRows(content);
      for (SealedRow row : rows) {
        if (byId.put(row.idText(), row) != null) {
          throw new InvalidObjectException("id " + Checks.quote(row.idText()) + " occurs twice");
        }
      }
      for (var entry : IndexLabel.allOf(spec, content).entrySet()) {
        checkIndex(entry.getKey(), entry.getValue(), rows);
      }
    }
    return byId;
  }

  /** Writing the rows again must give the same bytes, which covers every column and offset. */
  private List<SealedRow> checkRows(Content content) throws IOException {
    StoredObject object = content.rows();
    var parser = new RowParser(spec);
    var rows = new ArrayList<SealedRow>();
    try {
      for (SealedRow read : merge.all(content)) {
        String id = read.idText();
        Row checked =
            read.isDelete()
                ? Row.deleteOf(id)
                : parser.row(id, parser.stored(id, read.json()).values());
        rows.add(SealedRow.of(spec, checked, read.seal()));
      }
    } catch (TidemarkException e) {
      if (e.code().retryable()) {
        throw e;
      }
      throw new InvalidObjectException(object.id() + " has a bad row: " + e.getMessage());
    } catch (IndexOutOfBoundsException e) {
      throw new InvalidObjectException(object.id() + " is malformed", e);
    }
    rows.sort(SealedRow.ORDER);
    require(
        ByteBuffer.wrap(engine.writeRows(spec, rows)).equals(source.read(object)),
        "%s is not laid out as its rows require",
        object.id());
    ShardSet shards = SegmentBuilder.shardsOf(rows);
    int deletes = SegmentBuilder.deletesOf(rows);
    require(
        shards.equals(content.shards())
            && rows.size() == content.rowCount()
            && deletes == content.deleteCount(),
        "%s has %d rows with %d deletes in shards %s, which is not what the change says",
        object.id(),
        rows.size(),
        deletes,
        shards);
    return rows;
  }

  private void checkIndex(Index index, IndexLabel label, List<SealedRow> rows) throws IOException {
    engine.checkIndex(
        label,
        requireIntact(index.object(), source.read(index.object())),
        SealedRow.valuesOf(spec, label.field(), rows));
  }
}
