package com.tidewell.tideq.backup.store;

import com.google.common.base.Splitter;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A bucket of S3 or of a compatible server. Its {@link Place} gives the endpoint, the region and
 * the keys, so the client looks none of them up.
 */
final class S3Store implements Store {
  private static final int PRECONDITION_FAILED = 412;
  private static final Duration LONGEST_CALL = Duration.ofSeconds(60);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

  private final Place place;
  private final String bucket;
  private final String prefix;
  private @Nullable S3Client client;
  private boolean isClosed;

  S3Store(Place place) {
    this.place = place;
    var path = Splitter.on('/').omitEmptyStrings().splitToList(place.address());
    bucket = path.get(1);
    prefix = path.stream().skip(2).map(name -> name + "/").collect(Collectors.joining());
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return call(s3 -> {
      try {
        s3.putObject(
            put -> put.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
            RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content),
                content.length,
                "application/octet-stream"));
        return true;
      } catch (S3Exception e) {
        if (e.statusCode() != PRECONDITION_FAILED) throw e;
        // It may be this call's own, from an attempt whose answer was lost.
        return Arrays.equals(get(s3, name).orElse(null), content);
      }
    });
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    return call(s3 -> get(s3, name)).orElse(null);
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    String start = folder.isEmpty() ? prefix : prefix + folder + "/";
    return call(s3 -> {
      var names = new TreeSet<String>();
      for (var page :
          s3.listObjectsV2Paginator(list ->
              list.bucket(bucket)
                  .prefix(start)
                  .delimiter("/")
                  .startAfter(after.isEmpty() ? null : start + after))) {
        page.contents().forEach(object -> names.add(object.key().substring(start.length())));
        for (var inner : page.commonPrefixes())
          names.add(inner.prefix().substring(start.length(), inner.prefix().length() - 1));
      }
      return List.copyOf(names);
    });
  }

  @Override
  public void delete(String name) throws IOException {
    var _ = call(s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
  }

  @Override
  public void deleteFolder(String folder) throws IOException {
    for (var name : list(folder)) delete(folder + "/" + name);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (client != null) client.close();
  }

  private Optional<byte[]> get(S3Client s3, String name) {
    try {
      return Optional.of(
          s3.getObject(get -> get.bucket(bucket).key(prefix + name), S3Store::readWhole));
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    }
  }

  /** The SDK's own way grows an array, and copies each byte three times. */
  private static byte[] readWhole(GetObjectResponse head, AbortableInputStream body) {
    try {
      if (head.contentLength() == null) return body.readAllBytes();
      var object = new byte[Math.toIntExact(head.contentLength())];
      ByteStreams.readFully(body, object);
      return object;
    } catch (IOException e) {
      throw RetryableException.create("an object was cut short", e);
    }
  }

  private <T> T call(Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client());
    } catch (S3Exception e) {
      var details = e.awsErrorDetails();
      throw new IOException(
          "%s answers %d %s: %s"
              .formatted(place, e.statusCode(), details.errorCode(), details.errorMessage()),
          e);
    } catch (SdkException e) {
      throw new IOException(place + " cannot be reached: " + e.getMessage(), e);
    }
  }

  private synchronized S3Client client() throws IOException {
    if (isClosed) throw new IOException(place + " is no longer in use");
    if (client == null) client = connect();
    return client;
  }

  private S3Client connect() {
    boolean isAws = place.endpoint().isEmpty();
    var region = Region.of(place.region());
    var endpoint = isAws ? "https://s3." + region.id() + ".amazonaws.com" : place.endpoint();
    var keys = AwsBasicCredentials.create(place.keyId(), place.secret());
    return S3Client.builder()
        .endpointOverride(URI.create(endpoint))
        .region(region)
        .forcePathStyle(!isAws)
        .credentialsProvider(StaticCredentialsProvider.create(keys))
        // The mode "auto", which the environment can set, would ask the machine's metadata service.
        .defaultsMode(DefaultsMode.STANDARD)
        // Objects carry their own authentication, and many servers lack the newer checksums.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
        .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(LONGEST_SILENCE))
        .overrideConfiguration(all ->
            all.apiCallTimeout(LONGEST_CALL).defaultProfileFile(ProfileFile.aggregator().build()))
        .build();
  }
}
