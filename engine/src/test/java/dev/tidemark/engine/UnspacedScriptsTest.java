package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.SearchResponse.Matched;
import dev.tidemark.model.IndexSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
      assertThat(answer.hits())
          .as("%s is no typo of the title", state)
          .anyMatch(hit -> hit.id().equals(title) && hit.score() >= 2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "蓝牙, 耳机, 运动",
    "不锈钢, 保温杯, 真空",
    "儿童, 自行车, 折叠",
    "华为, 手机壳, 透明",
    "红, 连衣裙, 色",
    "红, 裙, 色长",
    "ヨガ, マット, 厚手",
    "ワイヤレス, イヤホン, 骨伝導",
    "電動, 歯ブラシ, 音波",
    "スマホ, ケース, 用",
    "こども, くつした, 用の",
    "子供, じてんしゃ, 用",
    "หูฟัง, บลูทูธ, ไร้สาย",
    "รองเท้า, ผู้ชาย, วิ่ง",
    "เสื้อ, สีขาว, ยืด",
    "กระเป๋า, หนัง, สะพาย",
    "ยา, มะขาม, ดม",
    "ชา, มะนาว, เย็น",
    "ครีม, กันแดด, บำรุง",
    "삼성, 케이스, 갤럭시"
  })
  void everyKeystrokeOfASecondWordFindsTheRow(String first, String second, String between) {
    List<String> states =
        IntStream.rangeClosed(1, second.length())
            .mapToObj(typed -> first + second.substring(0, typed))
            .toList();
    assertEachFinds(first + between + second, states, first + between);
  }

  @ParameterizedTest
  @CsvSource({
    "삼성 갤럭시 케이스, 삼성ㅋ/삼성케/삼성켕/삼성케이/삼성케잇/삼성케이스",
    "갤럭시 투명 케이스, 갤럭싴/갤럭시케/갤럭시켕/갤럭시케이",
    "아기 순한 물티슈, 아김/아기무/아기물/아기뭁/아기물티/아기물팃/아기물티슈",
    "남성 쿠션 운동화, 남성ㅇ/남성우/남성운/남성운ㄷ/남성운도/남성운동/남성운동ㅎ/남성운동호",
    "키보드 원목 받침대, 키보듭/키보드바/키보드받/키보드받ㅊ/키보드받치"
  })
  void everyKoreanKeystrokeOfASecondWordFindsTheRow(String title, String states) {
    assertEachFinds(title, List.of(states.split("/", -1)), title.substring(0, title.indexOf(' ')));
  }

  /** Rows that have each state as it stands come first, and must not hide the title. */
  private void assertEachFinds(String title, List<String> states, String withFirstWordOnly) {
    seal(Stream.concat(states.stream(), Stream.of(title, withFirstWordOnly)).toList());
    for (String state : states) {
      SearchResponse answer = search(state);
      assertThat(answer.hits()).as(state).map(Hit::id).contains(title);
      assertThat(answer.hits().getFirst().id()).as(state).startsWith(state);
    }
    assertThat(search(states.getLast()).hits()).map(Hit::id).doesNotContain(withFirstWordOnly);
  }

  @ParameterizedTest
  @CsvSource({"ข้าว, ข้อมือสีขาว", "蓝牙, 蓝色牙刷", "手机, 手动咖啡机", "红连衣, 红色上衣", "가방, 가죽 방석"})
  void anUnfinishedWordIsNotCutJustAnywhere(String word, String pieces) {
    seal(List.of(word, pieces));
    assertThat(search(word).hits()).map(Hit::id).containsExactly(word);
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
