package dev.tidemark.core.protocol;

import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.DefinitionParts;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.StoredObject;
import java.util.List;

/**
 * The heap that a call takes while it waits on a coordinator. Every line that calls wait in is
 * bounded by this, since one write may be a thousand times as long as another.
 */
public final class CallBytes {
  /** A call's own objects, its key and its unanswered reply. */
  public static final long LEAST = 1 << 10;

  /** The objects around one shard's lines, or around a stored object with its name. */
  private static final long PART = 256;

  private CallBytes() {}

  public static long of(Call<?> call) {
    return LEAST + payloadOf(call);
  }

  /** What it carries beyond that, which is nothing for most calls. */
  public static long payloadOf(Call<?> call) {
    return switch (call) {
      case Call.Guarded<?> guarded -> payloadOf(guarded.call());
      case Call.Append append -> ofLines(append.lines());
      case Call.Submit submit -> ofChange(submit.change());
      case Call.Create create -> DefinitionParts.weigh(DefinitionParts.of(create.spec()));
      case Call.SetSynonyms set -> DefinitionParts.weigh(set.groups());
      case Call.AddSynonyms add -> DefinitionParts.weigh(add.groups());
      case Call.SetIndex set -> DefinitionParts.weigh(set.settings());
      default -> 0;
    };
  }

  private static long ofLines(List<ShardLines> lines) {
    long bytes = 0;
    for (ShardLines each : lines) {
      bytes += PART + each.bytes().length;
    }
    return bytes;
  }

  private static long ofChange(Change change) {
    long bytes = 0;
    for (StoredObject object : change.objects()) {
      bytes += PART + (object.inLog() ? object.length() : 0);
    }
    if (change instanceof Change.Seal seal) {
      for (Content content : seal.segments()) {
        bytes += DefinitionParts.weigh(content.metadata());
      }
    }
    return bytes;
  }
}
