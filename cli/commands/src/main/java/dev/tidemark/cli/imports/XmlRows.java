package dev.tidemark.cli.imports;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import dev.tidemark.api.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jsoup.parser.Tag;
import org.jspecify.annotations.Nullable;

/** A feed or an export in XML. The repeated element is a row, and {@code <g:price>} its price. */
final class XmlRows implements RowReader {
  /** The elements below the root that hold nothing else that could be a row. */
  private static final Set<List<String>> FEEDS = Set.of(List.of("channel"), List.of("products"));

  private record Value(String column, String text) {}

  private final ReadOptions options;
  private final @Nullable RowPlace place;

  /** The elements that are open, from the root down. */
  private final List<String> path = new ArrayList<>();

  private final XMLStreamReader in;

  XmlRows(BufferedReader text, ReadOptions options) throws IOException {
    this.options = options;
    var wrapper = new Wrapper(options);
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
    for (int i = 0; i < in.getAttributeCount(); i++) {
      if (wrapper.isId(in.getAttributeLocalName(i))) {
        wrapper.sawIdIn(path);
      }
    }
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
        if (event == END_ELEMENT) {
          path.removeLast();
        } else if (event == START_ELEMENT) {
          long line = in.getLocation().getLineNumber();
          path.add(in.getLocalName());
          if (place != null && place.holdsRows(path, line)) {
            path.removeLast();
            var values = new ArrayList<Value>();
            read("", 0, values);
            var row = new RowBuilder();
            values.forEach(value -> row.add(value.column(), options.cell(value.text(), false)));
            return row.build(line);
          }
        }
      }
      return null;
    } catch (XMLStreamException e) {
      throw bad(e);
    }
  }

  /**
   * Reads the element that has just started, and returns all the text in it. Its attributes and
   * elements are columns below it, but for formatting tags amid its text, which are part of that.
   */
  private String read(String column, int depth, List<Value> values) throws XMLStreamException {
    String prefix = column.isEmpty() ? "" : column + ".";
    for (int i = 0; i < in.getAttributeCount(); i++) {
      values.add(new Value(prefix + in.getAttributeLocalName(i), in.getAttributeValue(i)));
    }
    int firstInner = values.size();
    boolean onlyMarkup = !column.isEmpty();
    var own = new StringBuilder();
    var all = new StringBuilder();
    for (int event = in.next(); event != END_ELEMENT; event = in.next()) {
      if (depth > Limits.MAX_NESTING || own.length() > Limits.MAX_ROW_BYTES) {
        throw new XMLStreamException("the item is too long or too deep", in.getLocation());
      } else if (event == START_ELEMENT) {
        String name = in.getLocalName();
        String inner = read(prefix + name, depth + 1, values);
        onlyMarkup &= Markup.isFormatting(name);
        if (!column.isEmpty()) {
          all.append(name.equals("br") || Tag.valueOf(name).isBlock() ? " " + inner + " " : inner);
        }
      } else if (event == CHARACTERS || event == CDATA) {
        own.append(in.getText());
        all.append(in.getText());
      }
    }
    if (!own.toString().isBlank()) {
      if (onlyMarkup) {
        values.subList(firstInner, values.size()).clear();
      }
      String text = (onlyMarkup ? all : own).toString().strip();
      values.add(new Value(column.isEmpty() ? "text" : column, text));
    }
    return all.toString();
  }

  private static ImportException bad(XMLStreamException e) {
    long line = e.getLocation() == null ? 1 : e.getLocation().getLineNumber();
    return new ImportException(
        line, "bad XML: " + String.valueOf(e.getMessage()).replaceFirst("(?s).*Message: ", ""), e);
  }
}
