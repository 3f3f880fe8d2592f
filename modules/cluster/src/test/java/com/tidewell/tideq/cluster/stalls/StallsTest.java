package com.tidewell.tideq.cluster.stalls;

import static com.tidewell.tideq.cluster.stalls.Rig.Size.SIX;
import static com.tidewell.tideq.cluster.stalls.Rig.Size.THREE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.tidewell.tideq.simkit.KnownBug;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Stalls that clients have met, on nodes with a ceiling. The bounds are those that the product
 * meets today. journal/stalls-as-cases.md has each one's origin and target. {@code -Dseed=N} tries
 * another seed.
 */
class StallsTest {
  private static final long SEED = Long.getLong("seed", 1);

  /** Each row: the slowest call and the quiet p99 in ms, least goodput, refusals, leads moved. */
  @TestFactory
  Stream<DynamicTest> outages() {
    return Stream.of(
        row("calm", THREE, Stories.calm(), 20, 15, 53, 0, 0),
        row("all freeze for 0.7 s", THREE, Stories.freeze(700), 1_000, 950, 53, 0, 0),
        row("a kill", THREE, Stories.kill(), 100, 50, 53, 0, 6),
        row("a return with an empty disk", THREE, Stories.wipe(), 100, 50, 53, 0, 6),
        row("a pause", THREE, Stories.pause(), 500, 100, 53, 0, 8),
        row("a power cut", THREE, Stories.powerCut(), 500, 100, 53, 0, 6),
        row("a node hears nobody", THREE, Stories.deafNode(), 700, 120, 53, 0, 6),
        row("nobody hears a node", THREE, Stories.muteNode(), 500, 100, 53, 0, 6),
        row("one pair is cut", THREE, Stories.onePairCut(), 1_400, 1_100, 53, 0, 0),
        row("a zone is cut off", SIX, Stories.zoneCut(), 500, 120, 53, 0, 12),
        row("a rolling restart", THREE, Stories.rollingRestart(), 150, 100, 53, 0, 18));
  }

  @TestFactory
  Stream<DynamicTest> overloads() {
    return Stream.of(
        row("the ceiling of three", THREE, Stories.closedLoop(), 900, 270, 95, 0, 0),
        row("the ceiling of six", SIX, Stories.closedLoop(), 900, 270, 95, 0, 0),
        row("twice the ceiling", THREE, Stories.overload(2), 1_800, 420, 86, 6_000, 0),
        row("three times the ceiling", THREE, Stories.overload(3), 2_200, 600, 80, 13_500, 0),
        row("five seconds after that", THREE, Stories.afterOverload(), 20, 15, 53, 0, 0),
        row("overload, one node weak", THREE, Stories.unevenOverload(), 7_500, 2_600, 42, 9_000, 0),
        row("a herd after a kill", THREE, Stories.herd(2_000), 1_700, 800, 65, 1_300, 0),
        row("one tenant floods", THREE, Stories.flood(1), 720, 550, 95, 0, 0),
        row("its flood lasts", THREE, Stories.lastingFlood(1), 220, 180, 97, 0, 0),
        row(
            "half the load is one tenant's",
            THREE,
            Stories.largeTenant(45, 40),
            120,
            100,
            83,
            0,
            0),
        row("four tenants flood", THREE, Stories.flood(4), 720, 550, 95, 0, 0));
  }

  @Test
  @KnownBug("A flood slows the other tenants of its nodes")
  void aLastingFloodBesideOtherLoadSparesTheQuiet() throws Throwable {
    row("its flood lasts", THREE, Stories.lastingFlood(1), 150, 120, 82, 0, 0)
        .getExecutable()
        .execute();
  }

  @Test
  void aTenantWithMostOfTheLoadIsServedInFullBelowTheCeiling() throws Throwable {
    row("most load is one tenant's", THREE, Stories.largeTenant(80, 8), 120, 100, 85, 0, 0)
        .getExecutable()
        .execute();
  }

  @TestFactory
  Stream<DynamicTest> slowParts() {
    return Stream.of(
        row("a node's links are slow", THREE, Stories.slowLinks(20), 80, 65, 53, 0, 0),
        row("a node's links are narrow", THREE, Stories.narrowLinks(50_000), 100, 80, 53, 0, 0),
        row("a node is starved", THREE, Stories.starvedNode(), 150, 100, 53, 0, 0),
        row("a node's disk is slow", THREE, Stories.slowDisk(), 60, 48, 53, 0, 0),
        row("a disk stalls once", THREE, Stories.diskStall(600), 20, 15, 53, 0, 0),
        row("all links are slow", THREE, Stories.allLinksSlow(30), 170, 160, 50, 0, 0),
        row("all links are full", THREE, Stories.allLinksNarrow(150_000), 1_400, 1_300, 37, 0, 0),
        row("all disks are slow", THREE, Stories.allDisksSlow(), 70, 55, 53, 0, 0));
  }

  @Test
  @KnownBug("Calls can fail for seconds when the links of one node turn narrow")
  void narrowLinksCostNoCallOnAnotherSeed() {
    var rig = new Rig(5, THREE);

    Stories.narrowLinks(50_000).accept(rig);

    assertThat(rig.finish().failed()).isZero();
  }

  /** A shard has two groups, so each lead that may move allows two elections. */
  private static DynamicTest row(
      String name,
      Rig.Size size,
      Consumer<Rig> story,
      int slowestMillis,
      int quietMillis,
      int goodput,
      int failed,
      int leadsMoved) {
    return dynamicTest(
        name,
        () -> {
          var rig = new Rig(SEED, size);
          story.accept(rig);
          var seen = rig.finish();

          var softly = new SoftAssertions();
          softly
              .assertThat(seen.slowestMillis())
              .as("%s: slowest call", name)
              .isLessThanOrEqualTo(slowestMillis);
          softly
              .assertThat(seen.quietMillis())
              .as("%s: quiet p99", name)
              .isLessThanOrEqualTo(quietMillis);
          softly.assertThat(seen.goodput()).as("%s: goodput", name).isGreaterThanOrEqualTo(goodput);
          softly.assertThat(seen.failed()).as("%s: refusals", name).isLessThanOrEqualTo(failed);
          softly
              .assertThat(seen.leadsMoved())
              .as("%s: leads moved", name)
              .isLessThanOrEqualTo(leadsMoved);
          softly
              .assertThat(seen.elections())
              .as("%s: elections", name)
              .isLessThanOrEqualTo(2L * leadsMoved);
          softly.assertAll();
        });
  }
}
