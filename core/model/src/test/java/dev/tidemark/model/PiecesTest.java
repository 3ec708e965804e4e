package dev.tidemark.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PiecesTest {
  private static Piece piece(long id, int length) {
    var rows = new StoredObject("1/0-a", id, length, 0, length % 2 == 0 ? new byte[0] : null);
    var basis = length == 7 ? new Content.Basis(0, 0, 0) : null;
    var content =
        new Content(
            ShardSet.of(0), 1, 0, rows, List.of(), length == 5 ? 1 : 0, false, List.of(), basis);
    return Piece.whole(new Segment(id, 0, Segment.Origin.SEAL, content));
  }

  /** Ids are dense, sparse, or on both sides of the leap that a restore makes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 37, 1L << 44})
  void agreesWithASortedMap(long stride) {
    var random = new Random(stride);
    var model = new TreeMap<Long, Piece>();
    var versions = new ArrayList<>(List.of(Pieces.NONE));
    Pieces pieces = Pieces.NONE;
    for (int step = 0; step < 1_500; step++) {
      long id = random.nextInt(8) * stride + random.nextInt(8);
      if (random.nextInt(100) < (step / 250 % 2 == 0 ? 80 : 10)) {
        model.put(id, piece(id, 1 + random.nextInt(20)));
        pieces = pieces.with(model.get(id));
      } else {
        model.remove(id);
        pieces = pieces.without(id);
      }
      List<Piece> all = List.copyOf(model.values());
      assertThat(pieces.equals(all) && pieces.stream().toList().equals(all)).isTrue();
      assertThat(pieces.find(id)).isEqualTo(model.get(id));
      assertSums(pieces, all);

      Pieces older = versions.get(random.nextInt(versions.size()));
      Pieces other = random.nextBoolean() ? older : Pieces.of(List.copyOf(older));
      assertThat(pieces.notIn(other))
          .isEqualTo(all.stream().filter(each -> !other.contains(each)).toList());
      versions.add(pieces);
    }
  }

  private static void assertSums(Pieces pieces, List<Piece> all) {
    List<Content> contents = all.stream().map(Piece::content).toList();
    assertThat(pieces.charge()).isEqualTo(contents.stream().mapToLong(Content::charge).sum());
    assertThat(pieces.hasEdits()).isEqualTo(contents.stream().anyMatch(it -> it.editCount() > 0));
    assertThat(pieces.segments()).isEqualTo(all.stream().filter(it -> !it.isSummary()).count());
    assertThat(pieces.summary())
        .isEqualTo(all.stream().filter(Piece::isSummary).findFirst().orElse(null));
  }

  @Test
  void refusesPiecesOutOfOrder() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Pieces.of(List.of(piece(2, 1), piece(2, 1))));
  }
}
