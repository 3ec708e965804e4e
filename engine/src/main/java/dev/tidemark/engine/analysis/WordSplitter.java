package dev.tidemark.engine.analysis;

import dev.tidemark.engine.analysis.Analysis.Role;
import dev.tidemark.engine.analysis.Atom.Gap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits folded text into {@link Atom atoms}, which {@link Joiner} makes terms of. Unspaced scripts
 * have a word for each pair of neighbouring characters.
 */
final class WordSplitter {
  /** A chain is cut after this many characters. */
  private static final int LONGEST = 255;

  /** With fewer digits, {@code 1-2} is a range and not the number 12. */
  private static final int SERIAL_DIGITS = 5;

  /** More are not kept waiting. One row can fold to over a million ({@code HeapLimitsTest}). */
  private static final int MOST_ATOMS = 4_096;

  private final FoldedText folded;
  private final String text;
  private final boolean joinsSizes;
  private final Analysis.Sink sink;
  private final List<Atom> atoms = new ArrayList<>();
  private final Joiner joiner;
  private int chainStart;

  private WordSplitter(FoldedText folded, boolean joinsSizes, Analysis.Sink sink) {
    this.folded = folded;
    this.text = folded.text();
    this.joinsSizes = joinsSizes;
    this.sink = sink;
    this.joiner = new Joiner(text, atoms, this::add);
  }

  static void split(String text, Analysis.Sink sink) {
    new WordSplitter(FoldedText.of(text), false, sink).run();
  }

  static void splitWithSizes(String text, Analysis.Sink sink) {
    new WordSplitter(FoldedText.of(text), true, sink).run();
  }

  private void run() {
    scan();
    joiner.addAll();
  }

  private void scan() {
    for (int at = 0; at < text.length(); ) {
      Sizes.Size size = joinsSizes && startsNumber(at) ? Sizes.at(text, at) : null;
      if (size != null) {
        addAtom(at, size.end(), true, size.term());
        size.parts().forEach(part -> add(part.term(), Role.PART, part.start(), part.end()));
        at = size.end();
        continue;
      }
      Letters kind = kindAt(at);
      int end =
          switch (kind) {
            case LETTER, DIGIT, UNSPACED -> endOfRun(at, kind);
            case PICTURE, OTHER -> after(at);
          };
      switch (kind) {
        case LETTER, DIGIT -> addAtom(at, end, kind == Letters.DIGIT, null);
        case UNSPACED -> addPairs(at, end);
        case PICTURE -> add(text.substring(at, end), Role.WORD, at, end);
        case OTHER -> {}
      }
      at = end;
    }
  }

  /** Whether digits start a chain here. Those inside a code such as TX-49DX600 are no size. */
  private boolean startsNumber(int at) {
    return kindAt(at) == Letters.DIGIT && (atoms.isEmpty() || gapTo(at, true).startsChain());
  }

  private int endOfRun(int start, Letters kind) {
    int end = after(start);
    while ((kind == Letters.UNSPACED || end - start < LONGEST)
        && (kindAt(end) == kind || (kind == Letters.DIGIT && isInNumber(end)))) {
      end = after(end);
    }
    return end;
  }

  private boolean isInNumber(int at) {
    return kindAt(at + 1) == Letters.DIGIT && (text.charAt(at) == '.' || text.charAt(at) == ',');
  }

  private void addAtom(int start, int end, boolean number, @Nullable String size) {
    Gap gap = atoms.isEmpty() || end - chainStart > LONGEST ? Gap.BREAK : gapTo(start, number);
    chainStart = gap.startsChain() ? start : chainStart;
    if (gap.startsChain() && atoms.size() >= MOST_ATOMS) {
      joiner.addAll();
      joiner.dropOld();
    }
    atoms.add(new Atom(number, gap, start, end, size));
  }

  private Gap gapTo(int start, boolean number) {
    Atom last = atoms.getLast();
    if (start == last.end()) {
      return Gap.NOTHING;
    }
    char c = text.charAt(last.end());
    if (last.number() && number) {
      return c == '-' && start == last.end() + 1 && isSerial(last) ? Gap.HYPHEN : Gap.BREAK;
    }
    if (start > last.end() + 1) {
      return text.substring(last.end(), start).isBlank() ? Gap.SPACE : Gap.BREAK;
    }
    return switch (c) {
      case '\'', '`' -> Gap.APOSTROPHE;
      case '-', '.', '/', '&', '_' -> Gap.HYPHEN;
      case ' ', '\t', '\n' -> Gap.SPACE;
      default -> Gap.BREAK;
    };
  }

  private boolean isSerial(Atom first) {
    int digits = first.gap() == Gap.HYPHEN ? SERIAL_DIGITS : 0;
    for (int at = first.start(); digits < SERIAL_DIGITS && at < text.length(); at++) {
      if (kindAt(at) == Letters.DIGIT) {
        digits++;
      } else if (text.charAt(at) != '-') {
        break;
      }
    }
    return digits >= SERIAL_DIGITS;
  }

  /** A pair is a word, and so is a character that stands alone. */
  private void addPairs(int start, int end) {
    for (int at = start; at < end; at = after(at)) {
      int next = after(at);
      String one = text.substring(at, next);
      add(one, at == start && next == end ? Role.WORD : Role.PART, at, next);
      if (next < end) {
        add(text.substring(at, after(next)), Role.WORD, at, after(next));
      } else if (kindAt(end + 1) == Letters.UNSPACED && text.charAt(end) == ' ') {
        // Korean compounds are written both with and without the space.
        add(one + text.substring(end + 1, after(end + 1)), Role.PART, at, after(end + 1));
      }
    }
  }

  private void add(CharSequence term, Role role, int start, int end) {
    sink.add(
        term,
        role,
        folded.origin().applyAsInt(start),
        folded.origin().applyAsInt(end),
        new Analysis.Span(start, end));
  }

  private Letters kindAt(int at) {
    return at < text.length() ? Letters.of(text.codePointAt(at)) : Letters.OTHER;
  }

  private int after(int at) {
    return at + Character.charCount(text.codePointAt(at));
  }
}
