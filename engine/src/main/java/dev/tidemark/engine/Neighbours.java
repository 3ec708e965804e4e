package dev.tidemark.engine;

import dev.tidemark.api.Hit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;

/**
 * The rows nearest to a hybrid search's vector, the nearest first.
 *
 * @param ofAll those that are {@link Query#nearSimilarity near}, and so match whatever their words.
 *     They are among those that pass, and for {@link CountedLoosening} among all rows.
 * @param passing those among the rows that pass the filters. They only shape the order.
 */
public record Neighbours(List<Neighbour> ofAll, List<Neighbour> passing) {
  public static final Neighbours NONE = new Neighbours(List.of(), List.of());

  /** A row with its cosine. */
  public record Neighbour(String id, double similarity) {}

  private static final Comparator<Neighbour> ORDER =
      Comparator.comparingDouble(Neighbour::similarity)
          .reversed()
          .thenComparing(each -> new BytesRef(each.id));

  /** From the parts that {@link Query#forNeighbours} found. */
  public static Neighbours of(Partial ofAll, Partial passing) {
    return new Neighbours(hitsOf(ofAll), hitsOf(passing));
  }

  private static List<Neighbour> hitsOf(Partial part) {
    var found = new ArrayList<Neighbour>();
    for (Partial.Ranked ranked : part.levels().getFirst().hits()) {
      Hit hit = ranked.hit();
      found.add(new Neighbour(hit.id(), hit.score()));
    }
    return found;
  }

  /** Those of several parts that are near enough, and among the nearest of them all. */
  static Neighbours nearestOf(List<Neighbours> parts, Query query) {
    return new Neighbours(
        nearestOf(
            parts.stream().flatMap(part -> part.ofAll.stream()), query.nearSimilarity(), query),
        nearestOf(
            parts.stream().flatMap(part -> part.passing.stream()), query.minSimilarity(), query));
  }

  private static List<Neighbour> nearestOf(Stream<Neighbour> found, float least, Query query) {
    return found
        .filter(each -> each.similarity >= least)
        .sorted(ORDER)
        .limit(query.fusedRows())
        .toList();
  }

  /** By id, how many of the passing rows are nearer. */
  public Map<String, Integer> places() {
    var places = new HashMap<String, Integer>();
    for (List<Neighbour> list : List.of(ofAll, passing)) {
      for (Neighbour each : list) {
        int place = Collections.binarySearch(passing, each, ORDER);
        places.put(each.id, place < 0 ? ~place : place);
      }
    }
    return places;
  }

  void write(DataOutput out) throws IOException {
    for (List<Neighbour> list : List.of(ofAll, passing)) {
      out.writeVInt(list.size());
      for (Neighbour each : list) {
        out.writeString(each.id);
        out.writeLong(Double.doubleToRawLongBits(each.similarity));
      }
    }
  }

  static Neighbours read(DataInput in) throws IOException {
    return new Neighbours(readList(in), readList(in));
  }

  private static List<Neighbour> readList(DataInput in) throws IOException {
    var list = new ArrayList<Neighbour>();
    for (int left = in.readVInt(); left > 0; left--) {
      list.add(new Neighbour(in.readString(), Double.longBitsToDouble(in.readLong())));
    }
    return list;
  }
}
