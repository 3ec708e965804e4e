package dev.tidemark.core.keeper;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.StoredObject;
import java.util.Set;

/**
 * Why an engine beside the node does not serve all that it was given.
 *
 * @param only the objects that it lacks, or none if it may lack any
 */
public record EngineTrouble(String why, Set<StoredObject> only) {
  boolean concerns(StoredObject object) {
    return only.isEmpty() || only.contains(object);
  }

  ReplicaReport.Trouble reportedAs(StoredObject object) {
    return new ReplicaReport.Trouble(object, false, why, 0, false, only.isEmpty());
  }
}
