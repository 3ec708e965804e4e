package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.SearchResponse.Matched;
import dev.tidemark.model.IndexSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query in a script that puts no spaces between words, or builds its characters by strokes. */
class UnspacedScriptsTest extends ShelfTest {
  @BeforeEach
  void useTheDefaultAnalyzer() {
    shelf.want("title", new IndexSettings.Text("folded", 2));
  }

  @ParameterizedTest
  @CsvSource({
    "蓝牙, 耳机, 运动",
    "不锈钢, 保温杯, 真空",
    "儿童, 自行车, 折叠",
    "藍牙, 耳機, 降噪",
    "ヨガ, マット, 厚手",
    "ワイヤレス, イヤホン, 骨伝導",
    "ステンレス, ボトル, 真空",
    "電動, 歯ブラシ, 音波",
    "スマホ, ケース, 用",
    "ゲーミング, マウス, 無線",
    "こども, くつした, 用の",
    "หูฟัง, บลูทูธ, ไร้สาย",
    "รองเท้า, ผู้ชาย, วิ่ง",
    "เสื้อ, สีขาว, ยืด",
    "กระเป๋า, หนัง, สะพาย",
    "남성, 운동화, 용쿠션"
  })
  void twoWordsWithoutASpaceFindTheRowsWithBoth(String first, String second, String between) {
    List<String> both =
        List.of(
            first + second, first + between + second, second + " " + first, first + " " + second);
    seal(Stream.concat(both.stream(), Stream.of(first + between, between + second)).toList());
    for (String end : List.of("", " ")) {
      SearchResponse answer = search(first + second + end);
      assertThat(answer.hits()).map(Hit::id).hasSameElementsAs(both);
      assertThat(answer.hits().getFirst().id().replace(" ", "")).isEqualTo(first + second);
      assertThat(answer.matched()).isEqualTo(Matched.ALL_WORDS);
    }
  }

  @ParameterizedTest
  @CsvSource({"ข้าว, ข้อมือสีขาว", "蓝牙耳机, 蓝色牙白耳机", "ハンドル, ハンカチ 米ドル"})
  void thePiecesOfAWordAreNotThatWord(String word, String pieces) {
    seal(List.of(word, pieces));
    assertThat(search(word + " ").hits()).map(Hit::id).containsExactly(word);
  }

  @ParameterizedTest
  @CsvSource({"红连衣裙, 红色连衣裙, 蓝色连衣裙", "纯棉袜, 纯棉短袜, 纯棉短裤", "蓝牙耳, 蓝牙运动耳机, 蓝牙音箱"})
  void aWordOfOneCharacterIsAGuess(String query, String apart, String other) {
    seal(List.of(query, apart, other));
    assertThat(search(query).hits()).map(Hit::id).containsExactly(query, apart);
    assertThat(search(query).matched()).isEqualTo(Matched.WITH_TYPOS);
  }

  @Test
  void aLongRunIsNotManyWordsOfWhichSomeWillDo() {
    seal(List.of("运动降噪无线蓝牙耳机", "运动降噪无线蓝牙音箱", "无线耳机 蓝牙 降噪 运动"));
    assertThat(search("运动降噪无线蓝牙耳机").hits())
        .map(Hit::id)
        .containsExactly("运动降噪无线蓝牙耳机", "无线耳机 蓝牙 降噪 运动");
  }

  @ParameterizedTest
  @CsvSource({
    "운동화 남성용, ㅇ/우/운/운ㄷ/운도/운동/운동ㅎ/운동호/운동화/운동화 ㄴ/운동화 나/운동화 남/운동화 남ㅅ/운동화 남서",
    "가방, ㄱ/가/갑/가바/가방",
    "닭가슴살, 다/달/닭/닭ㄱ/닭가/닭갓/닭가스/닭가슴/닭가슴ㅅ/닭가슴사",
    "딸기 우유, ㄸ/따/딸/딹/딸기/딸기 웅",
    "의자, 으/의/읮/의자",
    "스웨터, 승/스우/스웨/스윁/스웨터",
    "아이스크림, 앙/아이/아잇/아이스/아이슼/아이스크/아이스클/아이스크리"
  })
  void everyKoreanKeystrokeFindsTheRowThatIsBeingTyped(String title, String states) {
    List<String> typed = List.of(states.split("/", -1));
    // Rows that have each state as it stands must not hide it.
    var titles = new ArrayList<>(typed);
    titles.addAll(List.of(title, "텐트"));
    seal(titles);
    for (String state : typed) {
      SearchResponse answer = search(state);
      assertThat(answer.hits()).as(state).map(Hit::id).contains(title).doesNotContain("텐트");
      assertThat(answer.hits().getFirst().score()).as(state).isGreaterThan(3);
      assertThat(answer.matched()).as(state).isEqualTo(Matched.ALL_WORDS);
    }
  }

  @Test
  void aKoreanSyllableBecomesOnlyWhatMoreStrokesMakeOfIt() {
    seal(List.of("가방", "가발", "가바이트", "가바"));
    assertThat(search("가방").hits()).map(Hit::id).containsExactly("가방", "가바이트");
    assertThat(search("가방 ").hits()).map(Hit::id).containsExactly("가방");
  }

  private void seal(List<String> titles) {
    shelf.seal(
        rows(
            titles.stream()
                .map(title -> "{'id':'%s','title':'%s'}".formatted(title, title))
                .toArray(String[]::new)));
  }

  private SearchResponse search(String query) {
    return shelf.search(shelf.slice(), SearchRequest.builder().query(query).limit(50).build());
  }
}
