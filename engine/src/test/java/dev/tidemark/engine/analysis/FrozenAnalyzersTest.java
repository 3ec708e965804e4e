package dev.tidemark.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.IndexRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Stored indexes are searched with the analyzer that they name, so its terms must never change. If
 * this fails after an upgrade of Lucene, ICU or the JDK, do not change a fingerprint: keep the old
 * behaviour under the old revision, and give the new one a new revision.
 */
class FrozenAnalyzersTest {
  private static final Map<String, Long> FINGERPRINTS =
      Map.ofEntries(
          entry("danish", 1183272839L),
          entry("dutch", 3500105621L),
          entry("english", 2118743601L),
          entry("english_folded", 3670365196L),
          entry("finnish", 56547388L),
          entry("folded", 3758212534L),
          entry("french", 2683040099L),
          entry("german", 1402199090L),
          entry("italian", 2608697234L),
          entry("norwegian", 1932142312L),
          entry("portuguese", 3081290176L),
          entry("russian", 907148716L),
          entry("spanish", 3721163471L),
          entry("standard", 1805993720L),
          entry("swedish", 4162606601L),
          entry("whitespace", 2902553051L),
          entry("danish@2", 459876935L),
          entry("dutch@2", 3783789067L),
          entry("english_folded@2", 2910543154L),
          entry("finnish@2", 3828226285L),
          entry("folded@2", 330463271L),
          entry("french@2", 2657944097L),
          entry("german@2", 855432108L),
          entry("italian@2", 2469206866L),
          entry("norwegian@2", 2220307094L),
          entry("portuguese@2", 1102771173L),
          entry("russian@2", 3863403197L),
          entry("spanish@2", 4030734310L),
          entry("swedish@2", 274024642L));

  private static final List<String> PIECES =
      List.of(
          ("a e i o u y é ä ø n r s t l d m k g ss ing ed ly tion ment ness ies en er ern ung heit"
                  + " lich eux aux ion es as os mente cao zione are ato ene ane arna het ssa lla"
                  + " tje the is ст ол кр ая ый ов ами ть 1 45 000 - . , ' ’ / & : 茶 パ 한")
              .split(" ", -1));

  private static final List<String> PIECES_OF_SIZES =
      List.of("2 12 30 1,5 x x x X × * \" ' ″ cm mm m in inch ft W H ml . -".split(" ", -1));

  @Test
  void noAnalyzerHasChanged() {
    List<String> words = madeUp(PIECES, 20_000);
    List<String> fewer = madeUp(PIECES_OF_SIZES, 1_000);
    fewer.addAll(words.subList(0, 2_000));
    List<String> characters = everyCharacter();
    var found = new TreeMap<String, Long>();
    assertThat(Analyzers.BY_NAME).containsKeys(IndexRequest.ANALYZERS.toArray(String[]::new));
    for (String name : Analyzers.BY_NAME.keySet()) {
      Analysis analysis = Analysis.named(name);
      var crc = new CRC32C();
      Analysis.Sink sink =
          (term, role, _, _) ->
              crc.update((role + term.toString() + analysis.stem(term.toString())).getBytes(UTF_8));
      // A later revision has the stemmer of the first, so fewer words will do.
      (name.contains("@") ? fewer : words).forEach(text -> analysis.split(text, sink));
      // The languages fold characters with the very code of "folded".
      if (name.equals("folded")
          || analysis instanceof LuceneAnalysis
          || analysis instanceof EnglishStems) {
        characters.forEach(text -> analysis.split(text, sink));
      }
      found.put(name, crc.getValue());
    }
    assertThat(found).isEqualTo(FINGERPRINTS);
  }

  private static List<String> madeUp(List<String> pieces, int count) {
    var random = new SplittableRandom(1);
    var texts = new ArrayList<String>();
    for (int t = 0; t < count; t++) {
      var text = new StringBuilder();
      for (int p = 0; p < 20; p++) {
        text.append(pieces.get(random.nextInt(pieces.size())));
        text.append(random.nextInt(4) == 0 ? " " : "");
      }
      texts.add(text.toString());
    }
    return texts;
  }

  /** Each character of the first four planes, alone and inside a word. */
  private static List<String> everyCharacter() {
    var texts = new ArrayList<String>();
    for (int block = 0; block < 0x40000; block += 64) {
      var text = new StringBuilder();
      for (int c = block; c < block + 64 && (c < 0xD800 || c > 0xDFFF); c++) {
        text.appendCodePoint(c).append(" a").appendCodePoint(c).append("b ");
      }
      texts.add(text.toString());
    }
    return texts;
  }
}
