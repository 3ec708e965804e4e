package dev.tidemark.cli.imports;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jsoup.parser.Tag;
import org.jspecify.annotations.Nullable;

/** A feed or an export in XML. The repeated element is a row, and {@code <g:price>} its price. */
final class XmlRows implements RowReader {
  /** The elements below the root that hold nothing else that could be a row. */
  private static final Set<List<String>> FEEDS = Set.of(List.of("channel"), List.of("products"));

  /**
   * @param written its column with the prefix of its namespace, as in {@code g:price}
   */
  private record Value(String column, String written, String text) {}

  private final ReadOptions options;
  private final @Nullable RowPlace place;

  /** The elements that are open, from the root down. */
  private final List<String> path = new ArrayList<>();

  /** By depth, which of those have an id, and which hold a row. */
  private final BitSet withId = new BitSet();

  private final BitSet withRow = new BitSet();
  private final Wrapper wrapper;
  private final XMLStreamReader in;

  /** Of the row that is being read, inner ones first. */
  private List<ObjectArray> arrays = new ArrayList<>();

  XmlRows(BufferedReader text, ReadOptions options) throws IOException {
    this.options = options;
    var wrapper = new Wrapper(options);
    this.wrapper = wrapper;
    Wrapper.peek(text, start -> lookAtElements(start, wrapper));
    String element = wrapper.rows();
    place = element == null ? null : new RowPlace(element, options);
    try {
      in = open(text);
    } catch (XMLStreamException e) {
      throw bad(e);
    }
  }

  /**
   * Paths start below the root. It stops at a usual row, since a stream's next may be long in
   * coming.
   */
  private static void lookAtElements(Reader start, Wrapper wrapper) {
    var path = new ArrayList<String>();
    try {
      XMLStreamReader in = open(start);
      while (in.next() != START_ELEMENT) {
        // The prolog.
      }
      for (int event = in.next();
          (event != END_ELEMENT || !path.isEmpty()) && path.size() <= Limits.MAX_NESTING;
          event = in.next()) {
        if (event == START_ELEMENT) {
          noteElement(in, path, wrapper);
        } else if (event == END_ELEMENT) {
          boolean isRow = wrapper.hasId(path) && Wrapper.isUsual(path.getLast());
          path.removeLast();
          if (isRow && (path.isEmpty() || FEEDS.contains(path))) {
            return;
          }
        }
      }
    } catch (XMLStreamException _) {
      // The look has ended. If the text is at fault, reading it will say where.
    }
  }

  private static void noteElement(XMLStreamReader in, List<String> path, Wrapper wrapper) {
    if (wrapper.isId(in.getLocalName())) {
      wrapper.sawIdIn(path);
    }
    path.add(in.getLocalName());
    wrapper.sawOne(path);
    if (hasIdAttribute(in, wrapper)) {
      wrapper.sawIdIn(path);
    }
  }

  private static boolean hasIdAttribute(XMLStreamReader in, Wrapper wrapper) {
    return IntStream.range(0, in.getAttributeCount())
        .mapToObj(in::getAttributeLocalName)
        .anyMatch(wrapper::isId);
  }

  private static XMLStreamReader open(Reader text) throws XMLStreamException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // The JDK counts each &amp; against limits that are meant for the entities of a DTD.
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    return factory.createXMLStreamReader(text);
  }

  @Override
  public @Nullable RawRow next() {
    try {
      while (in.hasNext()) {
        int event = in.next();
        long line = in.getLocation().getLineNumber();
        if (event == END_ELEMENT) {
          if (place != null && withId.get(path.size()) && !withRow.get(path.size())) {
            place.passedIdIn(List.copyOf(path), line);
          }
          path.removeLast();
        } else if (event == START_ELEMENT) {
          path.add(in.getLocalName());
          if (place != null && place.holdsRows(path, line)) {
            path.removeLast();
            withRow.set(0, path.size() + 1);
            return readRow(line);
          }
          if (wrapper.isId(path.getLast())) {
            withId.set(path.size() - 1);
          }
          withId.set(path.size(), hasIdAttribute(in, wrapper));
          withRow.clear(path.size());
        }
      }
      return null;
    } catch (XMLStreamException e) {
      throw bad(e);
    }
  }

  private RawRow readRow(long line) throws XMLStreamException {
    var values = new ArrayList<Value>();
    arrays = new ArrayList<>();
    read("", "", 0, values);
    var row = new RowBuilder();
    var firsts = new HashMap<String, Value>();
    for (Value value : values) {
      Value first =
          value.text().isEmpty() ? value : firsts.computeIfAbsent(value.column(), _ -> value);
      if (!first.written().equals(value.written()) && !first.text().equals(value.text())) {
        throw new ImportException(
            line,
            "%s and %s would fill one field: use --ignore or --rename for one that has a prefix"
                .formatted(Checks.quote(first.written()), Checks.quote(value.written())));
      }
      row.add(value.column(), options.cell(value.text(), false));
    }
    return new RawRow(line, row.build(line, false).values(), arrays.reversed(), false);
  }

  private static String below(String column, String name) {
    return column.isEmpty() ? name : column + "." + name;
  }

  private static String writtenBelow(String written, QName name) {
    return below(
        written, (name.getPrefix().isEmpty() ? "" : name.getPrefix() + ":") + name.getLocalPart());
  }

  /** A prefix is part of a column's name only if a flag has it. */
  private String columnBelow(String column, QName name, String written) {
    return options.singlesOut(written) ? written : below(column, name.getLocalPart());
  }

  /**
   * Reads the element that has just started, and returns all the text in it. Its attributes and
   * elements are columns below it, but for formatting tags amid its text, which are part of that.
   */
  private String read(String column, String written, int depth, List<Value> values)
      throws XMLStreamException {
    for (int i = 0; i < in.getAttributeCount(); i++) {
      QName name = in.getAttributeName(i);
      String whole = writtenBelow(written, name);
      values.add(new Value(columnBelow(column, name, whole), whole, in.getAttributeValue(i)));
    }
    int firstInner = values.size();
    int firstArray = arrays.size();
    var children = new LinkedHashMap<String, List<List<String>>>();
    var parents = new HashSet<String>();
    boolean isMarkup = depth > 1 && Markup.isFormatting(in.getLocalName());
    boolean onlyMarkup = !column.isEmpty();
    var own = new StringBuilder();
    var all = new StringBuilder();
    for (int event = in.next(); event != END_ELEMENT; event = in.next()) {
      if (depth > Limits.MAX_NESTING || own.length() > Limits.MAX_ROW_BYTES) {
        throw new XMLStreamException("the item is too long or too deep", in.getLocation());
      } else if (event == START_ELEMENT) {
        String name = in.getLocalName();
        String whole = writtenBelow(written, in.getName());
        String child = columnBelow(column, in.getName(), whole);
        int from = values.size();
        String inner = read(child, whole, depth + 1, values);
        var filled = new ArrayList<String>();
        for (Value value : values.subList(from, values.size())) {
          if (!value.column().equals(child)) {
            parents.add(child);
          }
          if (options.cell(value.text(), false) != null) {
            filled.add(value.column());
          }
        }
        children.computeIfAbsent(child, _ -> new ArrayList<>()).add(filled);
        onlyMarkup &= Markup.isFormatting(name);
        if (!column.isEmpty()) {
          boolean apart = name.equals("br") || Tag.valueOf(name).isBlock();
          all.append(apart ? " " + inner + " " : Markup.marked(name, inner));
        }
      } else if (event == CHARACTERS || event == CDATA) {
        own.append(in.getText());
        all.append(in.getText());
      }
    }
    children.forEach(
        (child, members) -> {
          if (parents.contains(child)) {
            arrays.add(new ObjectArray(child, members));
          }
        });
    if (!own.toString().isBlank()) {
      if (onlyMarkup) {
        arrays.subList(firstArray, arrays.size()).clear();
        values.subList(firstInner, values.size()).clear();
      }
      String text = Markup.withDigitsApart((onlyMarkup ? all : own).toString()).strip();
      values.add(
          column.isEmpty() ? new Value("text", "text", text) : new Value(column, written, text));
    } else if (children.isEmpty() && !column.isEmpty() && !isMarkup) {
      values.add(new Value(column, written, ""));
    }
    return all.toString();
  }

  private static ImportException bad(XMLStreamException e) {
    long line = e.getLocation() == null ? 1 : e.getLocation().getLineNumber();
    return new ImportException(
        line, "bad XML: " + String.valueOf(e.getMessage()).replaceFirst("(?s).*Message: ", ""), e);
  }
}
