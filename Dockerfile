# docs/operations/containers.md says how to use the image.
# The package holds the native libraries of x86-64 and arm64, so one build serves both.
FROM --platform=$BUILDPLATFORM maven:3-eclipse-temurin-25 AS build
WORKDIR /src
COPY . .
RUN mkdir -p /image/opt/tideq /image/var/lib/tideq \
    && chmod 770 /image/var/lib/tideq \
    && package=$(bin/package) \
    && tar -xzf "$package" -C /image/opt/tideq --strip-components=1 --no-same-owner

FROM eclipse-temurin:25-jre
COPY --from=build /image/ /
ENV PATH=/opt/tideq/bin:$PATH
ENV TIDEQ_MEMORY_PERCENT=85
# Any other user will do, if it may write the volume.
USER 10001:0
EXPOSE 9324 10324
ENTRYPOINT ["/opt/tideq/bin/tideq"]
CMD ["node", "--dir", "/var/lib/tideq"]
