package dev.tidemark.model;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A version's pieces, in order of id: an immutable list that shares all but its changes with the
 * one that it was made from. A change, a difference and a sum cost the same however long it is, but
 * for a logarithm.
 *
 * <p>It is a binary trie on the bits of the ids. Its shape depends only on the ids, so two versions
 * can be walked side by side, passing over the branches that they share.
 */
public final class Pieces extends AbstractList<Piece> {
  public static final Pieces NONE = new Pieces(null);

  /** Some pieces, whose ids all agree with {@code id} above {@code bit}, and their sums. */
  private static final class Node {
    final long id;

    /** The highest bit in which its ids differ, or 0 in a leaf. */
    final long bit;

    final @Nullable Piece piece;
    private final @Nullable Node low;
    private final @Nullable Node high;
    final int size;
    final int summaries;
    final boolean edits;
    final long charge;

    Node(Piece piece) {
      Content content = piece.content();
      this.piece = piece;
      id = piece.id();
      bit = 0;
      low = null;
      high = null;
      size = 1;
      summaries = content.isSummary() ? 1 : 0;
      edits = content.editCount() > 0;
      charge = content.charge();
    }

    Node(Node low, Node high) {
      this.low = low;
      this.high = high;
      piece = null;
      id = low.id;
      bit = Long.highestOneBit(low.id ^ high.id);
      size = low.size + high.size;
      summaries = low.summaries + high.summaries;
      edits = low.edits || high.edits;
      charge = low.charge + high.charge;
    }

    Node low() {
      return Objects.requireNonNull(low);
    }

    Node high() {
      return Objects.requireNonNull(high);
    }

    /** Whether an id belongs under it. */
    boolean spans(long other) {
      return Long.highestOneBit(id ^ other) <= bit;
    }

    Node towards(long other) {
      return (other & bit) == 0 ? low() : high();
    }

    void forEach(Consumer<? super Piece> action) {
      if (piece != null) {
        action.accept(piece);
      } else {
        low().forEach(action);
        high().forEach(action);
      }
    }
  }

  private final @Nullable Node root;

  private Pieces(@Nullable Node root) {
    this.root = root;
  }

  /** These pieces, which are in order of id. */
  public static Pieces of(List<Piece> pieces) {
    if (pieces instanceof Pieces same) {
      return same;
    }
    Piece[] all = pieces.toArray(new Piece[0]);
    for (int at = 0; at < all.length; at++) {
      if (all[at].id() <= (at == 0 ? -1 : all[at - 1].id())) {
        throw new IllegalArgumentException("segment " + all[at].id() + " is out of order");
      }
    }
    return all.length == 0 ? NONE : new Pieces(build(all, 0, all.length));
  }

  private static Node build(Piece[] all, int from, int to) {
    if (to - from == 1) {
      return new Node(all[from]);
    }
    long bit = Long.highestOneBit(all[from].id() ^ all[to - 1].id());
    int split = from + 1;
    while ((all[split].id() & bit) == 0) {
      split++;
    }
    return new Node(build(all, from, split), build(all, split, to));
  }

  /** With {@code piece}, in place of any that has its id. */
  public Pieces with(Piece piece) {
    var leaf = new Node(piece);
    return new Pieces(root == null ? leaf : with(root, leaf));
  }

  private static Node with(Node node, Node leaf) {
    if (!node.spans(leaf.id)) {
      return leaf.id < node.id ? new Node(leaf, node) : new Node(node, leaf);
    }
    if (node.bit == 0) {
      return leaf;
    }
    return (leaf.id & node.bit) == 0
        ? new Node(with(node.low(), leaf), node.high())
        : new Node(node.low(), with(node.high(), leaf));
  }

  public Pieces without(long id) {
    return root == null || find(id) == null ? this : new Pieces(without(root, id));
  }

  private static @Nullable Node without(Node node, long id) {
    if (node.bit == 0) {
      return null;
    }
    Node rest = without(node.towards(id), id);
    if ((id & node.bit) == 0) {
      return rest == null ? node.high() : new Node(rest, node.high());
    }
    return rest == null ? node.low() : new Node(node.low(), rest);
  }

  public @Nullable Piece find(long id) {
    Node node = root;
    while (node != null && node.bit != 0) {
      node = node.towards(id);
    }
    return node != null && node.id == id ? node.piece : null;
  }

  /** Those that {@code other} lacks or has in another form, in order. */
  public List<Piece> notIn(Pieces other) {
    var result = new ArrayList<Piece>();
    if (root != null) {
      subtract(root, other.root, result);
    }
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // It is how a shared branch is known.
  private static void subtract(Node node, @Nullable Node other, List<Piece> result) {
    if (node == other) {
      return;
    }
    if (other == null || !(node.spans(other.id) || other.spans(node.id))) {
      node.forEach(result::add);
    } else if (other.bit > node.bit) {
      subtract(node, other.towards(node.id), result);
    } else if (node.bit > other.bit) {
      subtract(node.low(), other, result);
      subtract(node.high(), other, result);
    } else if (node.piece == null) {
      subtract(node.low(), other.low(), result);
      subtract(node.high(), other.high(), result);
    } else if (!Objects.equals(node.piece, other.piece)) {
      result.add(node.piece);
    }
  }

  /** The piece that {@link Piece#isSummary is a summary}. */
  public @Nullable Piece summary() {
    if (root == null || root.summaries == 0) {
      return null;
    }
    Node node = root;
    while (node.piece == null) {
      node = node.low().summaries > 0 ? node.low() : node.high();
    }
    return node.piece;
  }

  /** How many of them are segments of rows. */
  public int segments() {
    return root == null ? 0 : root.size - root.summaries;
  }

  /** Whether any has {@link Content#editCount edits}. */
  public boolean hasEdits() {
    return root != null && root.edits;
  }

  /** The sum of their {@link Content#charge charges}. */
  public long charge() {
    return root == null ? 0 : root.charge;
  }

  @Override
  public int size() {
    return root == null ? 0 : root.size;
  }

  @Override
  public Piece get(int index) {
    int left = Objects.checkIndex(index, size());
    Node node = Objects.requireNonNull(root);
    while (node.piece == null) {
      boolean low = left < node.low().size;
      left -= low ? 0 : node.low().size;
      node = low ? node.low() : node.high();
    }
    return node.piece;
  }

  @Override
  public void forEach(Consumer<? super Piece> action) {
    if (root != null) {
      root.forEach(action);
    }
  }

  @Override
  public Iterator<Piece> iterator() {
    var ahead = new ArrayList<Node>();
    if (root != null) {
      ahead.add(root);
    }
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !ahead.isEmpty();
      }

      @Override
      public Piece next() {
        if (ahead.isEmpty()) {
          throw new NoSuchElementException();
        }
        Node node = ahead.remove(ahead.size() - 1);
        while (node.piece == null) {
          ahead.add(node.high());
          node = node.low();
        }
        return node.piece;
      }
    };
  }

  @Override
  public Spliterator<Piece> spliterator() {
    return Spliterators.spliterator(iterator(), size(), Spliterator.ORDERED);
  }
}
