package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.SearchResponse.Matched;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shopper expects of {@code query}. */
class QuerySearchTest extends ShelfTest {
  @BeforeEach
  void useTheDefaultAnalyzer() {
    shelf.want("title", new IndexSettings.Text("folded", 2));
    shelf.want("notes", new IndexSettings.Text("folded", 2));
  }

  @ParameterizedTest
  @CsvSource({"½, 1 2", "¾, 3 4", "⅒, 1 10"})
  void aFractionIsNotOneOfItsNumbers(String fraction, String numbers) {
    shelf.seal(
        rows(
            Stream.concat(Stream.of(fraction), Stream.of(numbers.split(" ")))
                .map(size -> "{'id':'%s','title':'%s inch copper pipe'}".formatted(size, size))
                .toArray(String[]::new)));
    String words = fraction + " inch pipe";
    assertThat(ids("{'text':'%s'}".formatted(words))).containsExactly(fraction);
    assertThat(ids("{'text':'%s','weights':{'title':1}}".formatted(words)))
        .containsExactly(fraction);
    assertThat(search("{'query':'%s'}".formatted(words)).hits())
        .filteredOn(hit -> hit.score() >= 1)
        .extracting(Hit::id)
        .containsExactly(fraction);
  }

  @Test
  void onlyTheMatchesCountTowardsAFacetsLimit() {
    String tail = "x".repeat(4_000);
    shelf.seal(
        rows(
            IntStream.range(0, FacetCounts.MAX_BYTES / tail.length() + 1)
                .mapToObj(
                    n -> "{'id':'c%d','title':'oak chair','brand':'%d%s'}".formatted(n, n, tail))
                .toArray(String[]::new)));
    seal(10, "'title':'oak table','brand':'elm'");
    Query query =
        Query.compile(
            shelf.spec(),
            SearchRequest.builder().query("oak table").facets(List.of("brand")).build());
    Partial part = shelf.slice().search(query, query.shards(), Shelf.noDeadline());

    assertThat(query.merge(1, 1, List.of(part)).facets().get("brand")).hasSize(1);
    assertThatThrownBy(() -> search("{'query':'oak sofa','facets':['brand']}"))
        .hasMessageContaining("distinct values");
  }

  @Test
  void textHasTheLimitOnWordsToo() {
    assertThat(ids("{'text':'%s'}".formatted("a ".repeat(64)))).isEmpty();
    assertThatThrownBy(() -> search("{'text':'%s'}".formatted("a ".repeat(65))))
        .hasMessageContaining("limit of 64 words");
  }

  @Test
  void textFindsAValueWithANoBreakSpace() {
    shelf.want("title", new IndexSettings.Text("whitespace"));
    shelf.seal(rows("{'id':'a','title':'cable 5\u00a0m'}", "{'id':'b','notes':'cable 5 m'}"));
    assertThat(find("cable 5\u00a0m")).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9999-12-31T23:00-05:00", "0000-01-01T01:00+05:00"})
  void aFacetsDateCanBeFilteredBy(String date) {
    seal(1, "'added':'%s'".formatted(date));
    Object shown = search("{'facets':['added']}").facets().get("added").getFirst().value();
    assertThat(ids("{'filter':[{'field':'added','eq':'%s'}]}".formatted(shown))).hasSize(1);
  }

  @Test
  void idsNeverLoosenAQuery() {
    shelf.seal(
        rows(
            IntStream.range(0, 20)
                .mapToObj("{'id':'t%d','title':'oak table'}"::formatted)
                .toArray(String[]::new)));
    shelf.seal(rows("{'id':'chair','title':'oak chair'}", "{'id':'lamp','title':'table lamp'}"));
    assertThat(ids("{'query':'oak table','ids':['t1','chair','lamp']}")).containsExactly("t1");
    assertThat(ids("{'query':'oak table','ids':['chair'],'limit':5}")).isEmpty();
    assertThat(ids("{'query':'chair lamp','ids':['t1','lamp']}")).containsExactly("lamp");
  }

  @ParameterizedTest
  @CsvSource({
    "dril, drill",
    "18v drill, drill",
    "drill 18 V, drill",
    "rdill cordles, drill",
    "d, drill",
    "batteries, battery",
    "choclat, chocolate",
    "chokolade bar, chocolate",
    "a big bar of chocolate please, chocolate",
    "kx t4, mixer",
    "kx, mixer",
    "b1, pills",
    "pills b, pills",
    "掃除, vacuum"
  })
  void findsWhatWasMeant(String query, String id) throws IOException {
    shelf.seal(
        rows(
            "{'id':'drill','title':'Cordless drill 18 V'}",
            "{'id':'battery','title':'Battery 18V'}",
            "{'id':'chocolate','title':'Chocolate bar'}",
            "{'id':'pills','title':'Pills B12'}",
            "{'id':'mixer','title':'Mixer KXT450'}",
            "{'id':'vacuum','title':'コードレス掃除機'}"));
    assertThat(ids("{'query':'%s'}".formatted(query))).startsWith(id);
    shelf.summarize();
    assertThat(ids("{'query':'%s'}".formatted(query))).startsWith(id);
  }

  @Test
  void closerMatchesComeFirstHoweverPopularTheOthers() {
    shelf.seal(
        rows(
            "{'id':'some','title':'kx450 oak oak','rev':9000000}",
            "{'id':'typo','title':'kx450 oak tabel','rev':90000}",
            "{'id':'start','title':'kx450 oak tablet','rev':900}",
            "{'id':'exact','title':'a long kx450 oak table with many other words'}"));
    assertThat(ids("{'query':'kx450 oak table','boost':{'field':'rev','weight':50}}"))
        .containsExactly("exact", "start", "typo", "some");
  }

  @Test
  void goodMatchesKeepOutTheLooseOnes() throws IOException {
    seal(12, "'title':'oak table'");
    seal(30, "'title':'oak cable'");
    shelf.summarize();
    assertThat(search("{'query':'oak table'}"))
        .returns(12L, SearchResponse::total)
        .returns(Matched.ALL_WORDS, SearchResponse::matched);
    assertThat(search("{'query':'oak tabel'}"))
        .returns(12L, SearchResponse::total)
        .returns(Matched.WITH_TYPOS, SearchResponse::matched);
    assertThat(search("{'query':'oak table zzzz'}"))
        .returns(12L, SearchResponse::total)
        .returns(Matched.SOME_WORDS, SearchResponse::matched);
    assertThat(search("{'query':'zzzz'}").total()).isZero();
  }

  @Test
  void choosingAFacetValueGivesJustItsCount() {
    seal(12, "'title':'oak table','brand':'a'");
    seal(3, "'title':'oak table','brand':'b'");
    seal(20, "'title':'oak chair','brand':'b'");
    seal(5, "'title':'oak chair','brand':'c'");
    String request = "{'query':'oak table','filter':[{'field':'brand','eq':'%s'}]}";
    assertThat(search(request.formatted("b")).total()).isEqualTo(3);
    assertThat(search(request.formatted("c")))
        .as("a value that the facet did not offer")
        .returns(5L, SearchResponse::total)
        .returns(Matched.SOME_WORDS, SearchResponse::matched);
  }

  @ParameterizedTest
  @CsvSource({
    "grey wool blanket, gray wool blanket, WITH_TYPOS",
    "green linen napkin, linen napkin, SOME_WORDS",
    "doormat, door mat, WITH_TYPOS"
  })
  void anotherBrandsCloserRowsDoNotEmptyASearch(String typed, String title, Matched matched) {
    seal(3, "'title':'%s','brand':'north','rev':1".formatted(title));
    seal(12, "'title':'%s','brand':'north','rev':2".formatted(title));
    seal(20, "'title':'blanket or napkin','brand':'north','rev':1");
    String request = "{'query':'" + typed + "','filter':[{'field':'brand','eq':'north'}%s]%s}";
    assertThat(search(request.formatted("", "")).total()).isEqualTo(15);

    seal(10, "'title':'%s','brand':'south'".formatted(typed));
    assertThat(search(request.formatted("", "")))
        .returns(15L, SearchResponse::total)
        .returns(matched, SearchResponse::matched);
    assertThat(search(request.formatted(",{'field':'rev','eq':1}", "")).total()).isEqualTo(3);
    assertThat(ids(request.formatted("", ",'ids':['2-0']"))).isEmpty();
  }

  @Test
  void norDoTheyNarrowIt() {
    seal(1, "'title':'grey rug','brand':'north'");
    seal(14, "'title':'gray rug','brand':'north'");
    String request = "{'query':'grey rug','filter':[{'field':'brand','eq':'north'}]}";
    assertThat(search(request).total()).isEqualTo(15);

    seal(10, "'title':'grey rug','brand':'south'");
    assertThat(search(request).total()).as("north's matches").isEqualTo(15);
  }

  @Test
  void aRareWordCountsForMoreAndASealChangesNoScore() throws IOException {
    seal(20, "'title':'common thing'");
    shelf.seal(rows("{'id':'z','title':'rare thing'}"));
    shelf.summarize();
    Hit first = search("{'query':'common rare'}").hits().getFirst();
    assertThat(first.id()).isEqualTo("z");
    seal(5, "'title':'a rare but much longer newcomer'");
    assertThat(search("{'query':'common rare'}").hits()).startsWith(first);
    assertThat(search("{'query':'newcommer'}").total())
        .as("a word that is not listed")
        .isEqualTo(5);
  }

  @Test
  void weightsNameTheFieldsAndKeywordsToo() {
    shelf.seal(rows("{'id':'t','title':'Acme lamp'}", "{'id':'b','brand':'ACME Ltd.'}"));
    assertThat(ids("{'query':'acme'}")).containsExactly("t");
    assertThat(ids("{'query':'acm','weights':{'title':3,'brand':1}}")).containsExactly("t", "b");
    assertThat(ids("{'query':'acm','weights':{'title':1,'brand':3}}")).containsExactly("b", "t");
    assertThat(ids("{'text':'acme ltd','weights':{'title':1,'brand':1}}")).containsExactly("b");
    assertThat(ids("{'text':'acm','weights':{'title':1,'brand':1}}")).isEmpty();
  }

  @Test
  void boostOrdersEqualMatchesAndABlankQuery() {
    shelf.seal(
        rows(
            "{'id':'a','title':'lamp','price':-5}",
            "{'id':'b','title':'lamp'}",
            "{'id':'c','title':'lamp','price':9}"));
    for (String words : List.of("'query':'lamp'", "'text':'lamp'", "'query':''")) {
      assertThat(ids("{%s,'boost':{'field':'price'}}".formatted(words)))
          .containsExactly("c", "b", "a");
    }
    assertThat(ids("{'boost':{'field':'price','weight':-1}}")).containsExactly("a", "b", "c");
  }

  @Test
  void synonymsWorkBothWaysAndForPhrases() throws IOException {
    shelf.seal(
        rows(
            "{'id':'sofa','title':'Grey sofa'}",
            "{'id':'couch','title':'Grey couches'}",
            "{'id':'tv','title':'TV stand'}",
            "{'id':'set','title':'Television set'}",
            "{'id':'other','title':'Chess board'}"));
    useSynonyms(List.of(List.of("Sofa", "couch"), List.of("tv", "television set")));
    assertThat(ids("{'query':'sofa'}")).containsExactly("sofa", "couch");
    assertThat(ids("{'query':'couches'}")).containsExactly("couch", "sofa");
    assertThat(ids("{'query':'tv'}")).containsExactly("tv", "set");
    assertThat(ids("{'query':'television set'}")).containsExactly("set", "tv");
    assertThat(ids("{'text':'sofa'}")).containsExactly("sofa");
  }

  @ParameterizedTest
  @CsvSource({
    "'pupies ', puppy",
    "'botles ', bottle",
    "'rasberry ', berries",
    "'loafs ', loaves",
    "'loaf ', loaves",
    "'bookshelves ', shelf",
    "'mice ', mouse",
    "'tvs ', tv",
    "'knifes ', knives",
    "'knfie ', knives"
  })
  void aCorrectionOrAnIrregularWordFindsItsOtherNumber(String query, String id) throws IOException {
    for (String analyzer : List.of("folded", "english_folded")) {
      shelf.want("title", new IndexSettings.Text(analyzer, 2));
      shelf.seal(
          rows(
              "{'id':'puppy','title':'Puppy food'}",
              "{'id':'tv','title':'Smart TV'}",
              "{'id':'bottle','title':'Glass bottle'}",
              "{'id':'berries','title':'Frozen raspberries'}",
              "{'id':'loaves','title':'Rye loaves'}",
              "{'id':'shelf','title':'Pine bookshelf'}",
              "{'id':'knives','title':'Steak knives'}",
              "{'id':'mouse','title':'Wireless mouse'}"));
      assertThat(ids("{'query':'%s'}".formatted(query))).as(analyzer).containsExactly(id);
      shelf.summarize();
      assertThat(ids("{'query':'%s'}".formatted(query))).as(analyzer).containsExactly(id);
    }
  }

  @Test
  void aTypoOrAnUnfinishedWordReachesSynonyms() throws IOException {
    shelf.seal(
        rows(
            "{'id':'torch','title':'Pocket torch'}",
            "{'id':'tv','title':'TV stand'}",
            "{'id':'other','title':'Chess board'}"));
    useSynonyms(List.of(List.of("torch", "flashlight"), List.of("tv", "television set")));
    for (String typed : List.of("flashl", "flahslight ", "pocket falshlights", "flahslihgt ")) {
      assertThat(ids("{'query':'%s'}".formatted(typed))).as(typed).containsExactly("torch");
    }
    assertThat(ids("{'query':'televsion set'}")).containsExactly("tv");
    assertThat(search("{'query':'flashl'}").matched()).isEqualTo(Matched.ALL_WORDS);
    assertThat(search("{'query':'flahslight '}").matched()).isEqualTo(Matched.WITH_TYPOS);
  }

  @Test
  void aStartThatManySynonymsShareIsNotRefused() throws IOException {
    shelf.seal(rows("{'id':'lamp','title':'Lamp'}"));
    useSynonyms(IntStream.range(0, 600).mapToObj(n -> List.of("light" + n, "lamp " + n)).toList());
    assertThat(ids("{'query':'lamp ligh'}")).containsExactly("lamp");
  }

  @Test
  void aSizeIsNotCorrectedToAnother() {
    shelf.seal(rows("{'id':'a','title':'30x40cm'}", "{'id':'b','title':'30x50cm'}"));
    assertThat(ids("{'query':'30x40cm'}")).containsExactly("a");
  }

  @Test
  void aCompoundIsFoundJoinedOrApart() throws IOException {
    shelf.seal(
        rows(
            "{'id':'ice','title':'Vanilla ice cream'}",
            "{'id':'tomato','title':'Paste'}",
            "{'id':'tooth','title':'Mint toothpaste'}"));
    shelf.summarize();
    assertThat(ids("{'query':'icecream'}")).containsExactly("ice");
    assertThat(ids("{'query':'tooth paste'}")).containsExactly("tooth");
  }

  @Test
  void aLanguageFindsFormsAndUnfinishedWords() {
    shelf.want("title", new IndexSettings.Text("german"));
    shelf.seal(rows("{'id':'a','title':'Stühlen'}", "{'id':'b','title':'Stühle'}"));
    assertThat(ids("{'query':'stühlen '}")).containsExactly("a", "b");
    assertThat(ids("{'query':'stü'}")).containsExactly("a", "b");
  }

  @Test
  void highlightsMarkTheTextAsSavedAndEscapeTheRest() {
    shelf.seal(
        rows(
            "{'id':'a','title':'<img src=x onerror=\\'brûlée\\'> Cre\\u0300me & </mark> KX-T450',"
                + "'notes':['no','ＣＲＥＭＥ 12 oz']}"));
    Hit hit = search("{'query':'kxt450 brulee crem','highlight':true}").hits().getFirst();
    assertThat(hit.highlight().tree().get("title").asString())
        .isEqualTo(
            "&lt;img src=x onerror=&quot;<mark>brûlée</mark>&quot;&gt; <mark>Cre\u0300me</mark>"
                + " &amp; &lt;/mark&gt; <mark>KX-T450</mark>");
    assertThat(hit.highlight().tree().get("notes").toString())
        .isEqualTo("[\"no\",\"<mark>ＣＲＥＭＥ</mark> 12 oz\"]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'offset':10001} | offset must be from 0 to 10000
          {'filter':[{'not':{'not':{'not':{'not':{'not':{'not':{'field':'rev','eq':1}}}}}}}]} | deeper
          {'filter':[{'field':'rev','not':{'field':'rev','eq':1}}]} | stand alone
          {'query':'a','text':'a'} | cannot go together
          {'weights':{'rev':1}} | not text or a keyword
          {'weights':{'title':-1}} | from 0 to 1000
          {'boost':{'field':'brand'}} | not a number
          {'stats':['brand']} | not a number or date
          {'group_by':'rev'} | not a keyword
          {'group_by':'brand','pin':true} | paged with offset
          {'select':['nope']} | no field
          {'highlight':'title'} | true, or a list
          """)
  void refusesWhatItCannotDo(String request, String message) {
    assertThatThrownBy(() -> search(request)).hasMessageContaining(message);
  }

  @Test
  void refusesTooManyWordsOrExpansions() throws IOException {
    seal(1, "'title':'lamp'");
    assertThatThrownBy(() -> search("{'query':'%s'}".formatted("a ".repeat(65))))
        .hasMessageContaining("limit of 64 words");
    useSynonyms(List.of(IntStream.range(0, 20).mapToObj(n -> "w" + n).toList()));
    assertThatThrownBy(() -> search("{'query':'%s'}".formatted("w1, ".repeat(30))))
        .hasMessageContaining("limit of 512 terms");
  }

  private void useSynonyms(List<List<String>> groups) throws IOException {
    shelf.rules = new BuildRules(shelf.spec().withSynonyms(groups), 0, 1 << 20, 1 << 20);
    shelf.summarize();
  }

  private void seal(int count, String fields) {
    int batch = shelf.pieces.size();
    shelf.seal(
        rows(
            IntStream.range(0, count)
                .mapToObj(n -> "{'id':'%d-%d',%s}".formatted(batch, n, fields))
                .toArray(String[]::new)));
  }

  private SearchResponse search(String json) {
    byte[] body = json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    return shelf.search(shelf.slice(), Json.read(body, SearchRequest.class));
  }

  private List<String> ids(String json) {
    return search(json).hits().stream().map(Hit::id).toList();
  }
}
