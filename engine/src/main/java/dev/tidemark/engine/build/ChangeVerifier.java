package dev.tidemark.engine.build;

import static dev.tidemark.engine.InvalidObjectException.require;
import static dev.tidemark.engine.InvalidObjectException.requireIntact;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.RowValues;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.history.LastRevision;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.values.FieldValues;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks a change from a user's pipeline, so that no node ever has to distrust an object. */
public final class ChangeVerifier {
  private final Engine engine;
  private final BuildRules rules;
  private final CollectionSpec spec;
  private final RowParser parser;
  private final ObjectSource source;
  private final RowMerge merge;

  public ChangeVerifier(Engine engine, BuildRules rules, ObjectSource source) {
    this.engine = engine;
    this.rules = rules;
    this.spec = rules.spec();
    this.parser = new RowParser(spec);
    this.source = source;
    this.merge = new RowMerge(engine, rules, source);
  }

  public void verify(Change change, Function<Long, Optional<Segment>> current) throws IOException {
    switch (change) {
      case Change.Seal seal -> {
        rowsOf(seal.segments()).values().forEach(this::checkSealed);
      }
      case Change.Compact compact -> {
        var inputs = new ArrayList<Piece>();
        for (Change.Input input : compact.inputs()) {
          inputs.add(new Piece(segment(current, input.segment()), input.shards()));
        }
        checkCompacted(inputs, rowsOf(compact.outputs()));
      }
      case Change.Swap swap -> {
        Index index = swap.index();
        Field field = Checks.field(spec, "index", index.field());
        Content content = segment(current, swap.segment()).content();
        checkIndex(index, IndexLabel.of(field, index.settings(), content), merge.all(content));
      }
      case Change.Withdraw _ -> {} // It has no objects, and the catalog refuses it.
      case Change.Fold _, Change.Flush _ ->
          throw Checks.bad("only the cluster itself folds seals and flushes tails");
    }
  }

  /** A seal's row must be what its lines give, if they were written not long ago. */
  private void checkSealed(SealedRow row) {
    require(row.seal() == SealedRow.UNNUMBERED, "a seal's rows cannot have seal numbers");
    if (row.mark().equals(RowMark.PLAIN) && row.steps().length == 0) {
      return;
    }
    long epoch = row.mark().epoch();
    var lines = new ArrayList<Row>();
    SealedRow wanted;
    try {
      List<WriteStep> steps = WriteStep.unpack(row.steps(), 0);
      steps.forEach(step -> lines.add(parser.storedLine(step.line())));
      lines.forEach(line -> parser.check(line.edit().condition()));
      if (row.mark().kind() == RowMark.Kind.REWRITTEN) {
        lines.add(Row.deleteOf(row.idText()));
        lines.add(lineOf(row));
      } else if (lines.isEmpty()) {
        var edit = new Edit(false, List.of(), Math.max(0, row.mark().revision()), List.of());
        lines.add(lineOf(row).with(edit));
      }
      // A pipeline that was built with release 0.6.0 still limits the rows that it patches.
      boolean limited = steps.stream().anyMatch(step -> step.bound() == WriteStep.Bound.SHORTEST);
      BuildRules its = rules.inEpoch(epoch).skipping(0).keepingDeletes(true);
      wanted = SealRows.of(lines, limited ? its.withUnlimitedRows(false) : its).getFirst();
    } catch (IndexOutOfBoundsException | UncheckedIOException e) {
      throw new InvalidObjectException("a seal has a malformed edit", e);
    }
    boolean revised = lines.stream().anyMatch(line -> line.edit().revision() != Edit.NO_REVISION);
    require(
        lines.stream().allMatch(line -> line.id().equals(row.idText()))
            && wanted.mark().equals(row.mark())
            && Arrays.equals(wanted.steps(), row.steps())
            && wanted.isDelete() == row.isDelete()
            && (!revised || Math.abs(rules.age() - epoch) < LastRevision.KEPT_EPOCHS / 4),
        "the edits of id %s are not those of a recent write by a builder of release 0.5.0 or later",
        Checks.quote(row.idText()));
  }

  /** A stored row or delete, checked as a new one is. */
  private Row lineOf(SealedRow row) {
    RowFields fields = row.fields();
    return fields == null
        ? Row.deleteOf(parser.row(row.idText(), Map.of()).id())
        : parser.row(row.idText(), RowValues.byName(fields));
  }

  private static Segment segment(Function<Long, Optional<Segment>> current, long id) {
    return current
        .apply(id)
        .orElseThrow(
            () ->
                new TidemarkException(ErrorCode.CONFLICT, "segment " + id + " is not in current"));
  }

  /** What must stay depends on whether the collection has edits, and that may have changed. */
  private void checkCompacted(List<Piece> inputs, Map<String, SealedRow> outputs)
      throws IOException {
    try {
      checkSameRows(merge, inputs, outputs);
    } catch (InvalidObjectException fault) {
      try {
        checkSameRows(
            new RowMerge(engine, rules.withEdits(!rules.edits()), source), inputs, outputs);
      } catch (InvalidObjectException _) {
        throw fault;
      }
      throw new InvalidObjectException.OtherDefinition(
          "the collection's first patch or revision has come, or its last has been compacted");
    }
  }

  /** The outputs must hold exactly the newest row or delete of each id of the inputs. */
  private static void checkSameRows(
      RowMerge merge, List<Piece> inputs, Map<String, SealedRow> outputs) throws IOException {
    var expected = new ArrayList<SealedRow>();
    merge.survivors(inputs, null, (row, _) -> expected.add(row));
    for (SealedRow row : expected) {
      SealedRow kept = outputs.get(row.idText());
      require(
          kept != null
              && kept.seal() == row.seal()
              && kept.mark().equals(row.mark())
              && Arrays.equals(kept.steps(), row.steps())
              && Arrays.equals(kept.json(), row.json()),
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
    var rows = new ArrayList<SealedRow>();
    try {
      for (SealedRow read : merge.all(content)) {
        Row line = lineOf(read);
        byte[] id = line.id().getBytes(StandardCharsets.UTF_8);
        RowFields fields = line.delete() ? null : line.values();
        rows.add(new SealedRow(read.shard(), id, read.seal(), fields, read.mark(), read.steps()));
      }
    } catch (TidemarkException e) {
      if (e.code().retryable()) {
        throw e;
      }
      throw new InvalidObjectException(object.id() + " has a bad row: " + e.getMessage());
    } catch (InvalidObjectException e) {
      throw e;
    } catch (RuntimeException e) {
      // Nothing but its checksum has been checked, so any offset may point anywhere.
      throw new InvalidObjectException(object.id() + " is malformed", e);
    }
    rows.sort(SealedRow.ORDER);
    engine.checkRows(spec, source.read(object), rows);
    RowCounts counts = RowCounts.of(rows);
    require(
        counts.equals(RowCounts.of(content)),
        "%s has %s, which is not what the change says",
        object.id(),
        counts);
    require(
        content.largeRows().stream().allMatch(large -> large.isPossibleIn(content))
            && isPossible(content.patchBytes(), rows),
        "%s cannot have the large rows or patch bytes that the change says",
        object.id());
    require(
        content.patches() == null || content.patches().equals(PatchSegments.describe(rows, spec)),
        "%s does not have the column patches that the change says",
        object.id());
    return rows;
  }

  private static boolean isPossible(@Nullable Long patchBytes, List<SealedRow> rows) {
    boolean any = rows.stream().anyMatch(PatchSizes::givesValues);
    return patchBytes == null
        || (any
            ? patchBytes > 0 && patchBytes / rows.size() <= Integer.MAX_VALUE
            : patchBytes == 0);
  }

  private void checkIndex(Index index, IndexLabel label, List<SealedRow> rows) throws IOException {
    engine.checkIndex(
        label,
        requireIntact(index.object(), source.read(index.object())),
        new FieldValues(spec.fields().indexOf(label.field()), rows));
  }
}
