# docs/guide/containers.md describes the image.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package coppicedb && strip --strip-debug target/release/coppice

FROM debian:bookworm-slim
# A backup to S3 verifies the server with these certificates.
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
RUN install --directory --owner 10001 --group 10001 --mode 700 /var/lib/coppice
COPY --from=build /source/target/release/coppice /usr/local/bin/
USER 10001:10001
VOLUME /var/lib/coppice
EXPOSE 8000 13050
ENTRYPOINT ["coppice"]
CMD ["node", "--data-dir=/var/lib/coppice/data", "--listen=0.0.0.0:8000"]
