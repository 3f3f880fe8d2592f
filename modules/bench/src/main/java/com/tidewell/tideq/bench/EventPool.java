package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Made-up logistics events, laid end to end as they appear inside a JSON string. */
final class EventPool {
  private static final int EVENTS = 100_000;
  private static final List<String> TYPES =
      List.of(
          "driver.ping", "job.dispatched", "parcel.scanned", "invoice.issued", "stop.completed");
  private static final List<String> CITIES =
      List.of(
          "Rotterdam", "Hamburg", "Antwerp", "Valencia", "Gdansk", "Marseille", "Genoa", "Leeds");

  private static final List<String> ADDRESSES =
      List.of(
          "Gdańsk, ulica Żaglowa",
          "Düsseldorf, Königsallee",
          "Πειραιάς, Ακτή Μιαούλη",
          "Одеса, Митна площа",
          "横浜市中区山下町",
          "上海市浦东新区港城路",
          "부산광역시 중구 충장대로",
          "València, Moll de Llevant 🚚");

  private final byte[] escaped;

  /** Where each event starts in {@link #escaped}, and where it would start without the escapes. */
  private final int[] escapedStarts = new int[EVENTS + 1];

  private final int[] plainStarts = new int[EVENTS + 1];

  EventPool(SplittableRandom random, boolean beyondAscii) {
    var text = new StringBuilder();
    for (int i = 0; i < EVENTS; i++) {
      // A character for each byte, so that lengths count bytes.
      String event =
          new String(event(random, beyondAscii ? ADDRESSES : CITIES).getBytes(UTF_8), ISO_8859_1);
      text.append(event.replace("\"", "\\\""));
      escapedStarts[i + 1] = text.length();
      plainStarts[i + 1] = plainStarts[i] + event.length();
    }
    escaped = text.toString().getBytes(ISO_8859_1);
  }

  /** Writes as many comma-separated events as fit, and returns their length without escapes. */
  int write(ByteBuffer out, long choice, int maxPlainBytes) {
    int first = (int) (choice % (EVENTS * 9 / 10)); // The last tenth holds more than any one body.
    int found = Arrays.binarySearch(plainStarts, first, EVENTS, plainStarts[first] + maxPlainBytes);
    int end = found >= 0 ? found : -found - 2;
    if (end == first) {
      return 0;
    }
    int lastComma = 1;
    out.put(escaped, escapedStarts[first], escapedStarts[end] - escapedStarts[first] - lastComma);
    return plainStarts[end] - plainStarts[first] - lastComma;
  }

  private static String event(SplittableRandom random, List<String> places) {
    return "{\"type\":\""
        + TYPES.get(random.nextInt(TYPES.size()))
        + "\",\"shipment\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"at\":"
        + (1_800_000_000_000L + random.nextInt(86_400_000))
        + ",\"driver\":"
        + random.nextInt(50_000)
        + ",\"city\":\""
        + places.get(random.nextInt(places.size()))
        + "\",\"position\":{\"lat\":"
        + random.nextInt(3_600_000, 6_000_000) / 1e5
        + ",\"lon\":"
        + random.nextInt(100_000, 2_500_000) / 1e5
        + "},\"weightGrams\":"
        + random.nextInt(100, 900_000)
        + ",\"signed\":"
        + random.nextBoolean()
        + "},";
  }
}
