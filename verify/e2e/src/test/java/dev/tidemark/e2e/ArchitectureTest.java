package dev.tidemark.e2e;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.planner.memory.TailAdmission;
import dev.tidemark.core.planner.runtime.WriteGate;
import dev.tidemark.model.TailEntry;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keeps dependencies pointing one way, towards the pure core. */
class ArchitectureTest {
  private static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.tidemark");

  private static final String UPGRADER = "dev.tidemark.core.catalog.upgrade";
  private static final String[] PURE = packages("model core");

  @ParameterizedTest(name = "{0} uses only {1}")
  @CsvSource({
    "model,       model",
    "core,        model",
    "api,         model",
    "store,       model",
    "client,      model api",
    "engine,      model api",
    "wire,        model core",
    "sim,         model core wire coordinator",
    "coordinator, model core wire store",
    "worker,      model core wire store api engine",
    "node,        model core wire store api engine",
    "local,       model wire",
    "bench,       model core wire store api engine client local",
    "cli,         model core wire store api engine client local coordinator worker node",
  })
  void eachModuleUsesOnlyThoseBelowIt(String module, String below) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.tidemark..")
                .and(DescribedPredicate.not(resideInAnyPackage(packages(module + " " + below)))))
        .check(ALL);
  }

  @Test
  void thePlannersPackagesHaveNoCycle() {
    slices().matching("dev.tidemark.core.(**)").should().beFreeOfCycles().check(ALL);
  }

  @Test
  void theEnginesJobsHaveNoCycle() {
    slices().matching("dev.tidemark.engine.(*)..").should().beFreeOfCycles().check(ALL);
  }

  /** The list is the stored form. All else asks the write log, so the lines may move. */
  @Test
  void onlyTheWriteLogReadsATailsLines() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(Tail.class)
        .should()
        .accessTargetWhere(targetOwner(equivalentTo(Tail.class)).and(target(name("entries"))))
        .check(ALL);
  }

  @Test
  void onlyCreditAsksTheGatesOfASmallWrite() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..planner.credit")
        .and()
        .doNotBelongToAnyOf(WriteGate.class, TailAdmission.class)
        .should()
        .callMethodWhere(
            DescribedPredicate.<JavaMethodCall>describe(
                "a gate judges a tail's entry",
                call ->
                    Stream.of(WriteGate.class, TailAdmission.class)
                            .anyMatch(call.getTargetOwner()::isEquivalentTo)
                        && call.getTarget().getRawParameterTypes().stream()
                            .anyMatch(equivalentTo(TailEntry.class))
                        && !call.getName().equals("asSegment")))
        .check(ALL);
  }

  /** A length is only a number, so nothing else builds a segment for one. */
  @Test
  void onlyPinsAndEnginesWithoutABufferBuildALength() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(ParkedSlices|SegmentedBuffer)")
        .should()
        .callMethodWhere(targetOwner(nameMatching(".*\\.BuiltTail")))
        .check(ALL);
  }

  @Test
  void onlyWhatReadsAStoredLogUsesTheUpgrader() {
    noClasses()
        .that()
        .resideOutsideOfPackage(UPGRADER)
        .and()
        .haveNameNotMatching(".*\\.(CatalogReplica|LogReplay)")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(UPGRADER)
        .check(ALL);
  }

  /**
   * The fields keep their places in the stored records, and the methods are the upgrader's way in.
   */
  @ParameterizedTest
  @CsvSource({
    "Draft, leftOut",
    "ChangesSinceFork, inFormat4",
    "Staged, withStranded",
    "Catalog, replace|remove|createDraft",
    "CollectionEdit, replaceSeals"
  })
  void onlyTheUpgraderUsesWhatIsKeptForEarlierReleases(String type, String members) {
    noClasses()
        .that()
        .resideOutsideOfPackage(UPGRADER)
        .and()
        .doNotHaveSimpleName(type)
        .should()
        .accessTargetWhere(targetOwner(simpleName(type)).and(target(nameMatching(members))))
        .check(ALL);
  }

  @Test
  void theCoreUsesNoLibraryAndNoInputOrOutput() {
    classes()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .onlyDependOnClassesThat()
        .haveNameMatching(
            "(\\[+L)?(dev\\.tidemark|java\\.(lang|util|math|security|nio\\.charset)|org\\.jspecify"
                + "|com\\.fasterxml\\.jackson\\.annotation)\\..*|java\\.nio\\.\\w+Buffer|[^.]+")
        .check(ALL);
  }

  /** Atomics and concurrent maps are allowed: searches take their references on other threads. */
  @Test
  void theCoreStartsNoThreadAndWaitsForNothing() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\..*(Thread|Executor|Timer|Future|ForkJoin|Blocking|Latch|Semaphore|Lock|Process).*")
        .check(ALL);
  }

  @Test
  void theCoreReadsNoClockAndDrawsNoLots() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .callMethodWhere(
            DescribedPredicate.<JavaMethodCall>describe(
                "the answer differs from run to run",
                call ->
                    call.getName()
                        .matches(
                            "currentTimeMillis|nanoTime|random|randomUUID|identityHashCode"
                                + "|getenv|getProperty|parallel|parallelStream")))
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\..*Random(?!Access$).*")
        .check(ALL);
  }

  @ParameterizedTest(name = "{0} stays inside {1}")
  @CsvSource({
    "org.apache.lucene, engine bench.engine bench.typing",
    "org.apache.ratis,  coordinator",
    "com.carrotsearch,  engine",
    "software.amazon,   store",
    "com.google,        wire",
    "picocli,           cli tools",
  })
  void eachLibraryStaysInsideItsModule(String library, String homes) {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages(homes))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library + "..")
        .check(ALL);
  }

  /** The engine's module lies beside the wire's, so its one such task has a guard of its own. */
  @Test
  void everyPeriodicTaskOfAServerOutlivesAnException() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("wire store coordinator worker node"))
        .and()
        .doNotHaveSimpleName("Periodic")
        .should()
        .callMethodWhere(
            DescribedPredicate.<JavaMethodCall>describe(
                "it repeats a task without Periodic",
                call -> call.getName().matches("scheduleWithFixedDelay|scheduleAtFixedRate")))
        .check(ALL);
  }

  private static String[] packages(String modules) {
    return Stream.of(modules.split(" "))
        .map(m -> "dev.tidemark." + m + "..")
        .toArray(String[]::new);
  }
}
