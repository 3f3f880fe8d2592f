package com.tidewell.tideq.acceptance;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Maven lets a module see all that its dependencies see. These rules are narrower. */
class ArchitectureTest {
  private static final String TIDEQ = "com.tidewell.tideq.";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("com.tidewell");

  @ParameterizedTest
  @CsvSource({
    "storage, base",
    "raft, base storage",
    "stream, base storage raft",
    "state, base storage raft",
    "api, base",
    "wide, base api",
    "queue, base api raft stream state",
    "transport, base",
    "backup, base storage raft stream state api queue cluster",
    "gateway, base api wide transport",
    "client, client",
    "bench, client"
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
    var others = TIDEQ + "(?!(" + module + "|" + allowed.replace(' ', '|') + ")\\.).*";
    noClasses()
        .that()
        .resideInAPackage(TIDEQ + module + "..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(others)
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway", "gateway.actions", "cluster"})
  void packagesDependOneWay(String module) {
    slices()
        .matching(TIDEQ + module + ".(*)..")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            resideInAPackage("..cluster.recovery"), resideInAPackage("..cluster.control"))
        .check(CLASSES);
  }

  /** Not {@code Shard} or {@code Workspace} either, through which all the rest can be reached. */
  @ParameterizedTest
  @CsvSource({
    "call, view store support cleanup.Retention retry.LookUps Engine Responder",
    "lease, view store support call retry.LeaseChanges EngineLimits"
  })
  void theCommonPathKnowsNothingOfRecoveryMovesTasksOrTopics(String path, String allowed) {
    var others = TIDEQ + "queue.(?!(" + path + "|" + allowed.replace(' ', '|') + ")\\b).*";
    noClasses()
        .that()
        .resideInAPackage(TIDEQ + "queue." + path)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(others)
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "queue, Shard, Finishers",
    "cluster, ShardRecovery, FormerSalvage",
    "gateway, MoveTasks|AdminActions|Warnings, LegacyMoveTasks|OldWorkReport"
  })
  void oldWorkIsReachedOnlyThroughItsEntrance(String module, String users, String entrance) {
    String legacy = TIDEQ + module + ".legacy";
    noClasses()
        .that()
        .resideOutsideOfPackage(legacy)
        .and()
        .haveNameNotMatching(".*\\.(" + users + ")")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(legacy)
        .check(CLASSES);
    noClasses()
        .that()
        .resideOutsideOfPackage(legacy)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(legacy + "\\.(?!(" + entrance + ")$).*")
        .check(CLASSES);
  }

  /** Commands run on a user's machine, and certificates are judged by each machine's own clock. */
  @Test
  void aNodeTakesTheDateFromMostClocksAndNotFromItsOwn() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(Loop|Runs|ReplicatedStream)")
        .should()
        .callMethodWhere(target(name("machineWallMillis")))
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAnyPackage(
            TIDEQ + "gateway..", TIDEQ + "api..", TIDEQ + "wide..", TIDEQ + "base..")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "storage",
        "raft..",
        "stream..",
        "state..",
        "queue..",
        "cluster..",
        "backup.cut",
        "backup.restore"
      })
  void theCoreReadsNoClockAndDoesNoIoOfItsOwn(String core) {
    noClasses()
        .that()
        .resideInAPackage(TIDEQ + core)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..", "org.rocksdb..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, SecureRandom.class, ThreadLocalRandom.class)
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }
}
