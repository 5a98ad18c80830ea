# Not built or run by the project's tests. See docs/guide/deployment.md.
# From the repository root: docker build --file deploy/docker/Dockerfile --tag tierkv:0.4.0 .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/source/target \
    cargo build --release --locked --package tierkv \
    && strip --strip-debug -o /usr/local/bin/tierkv target/release/tierkv

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install --directory --owner=10001 --group=10001 --mode=0700 /var/cache/tierkv
COPY --from=build /usr/local/bin/tierkv /usr/local/bin/tierkv
USER 10001:10001
ENV TIERKV_CACHE_DIR=/var/cache/tierkv/node
VOLUME /var/cache/tierkv
# The direct port, peers, monitoring, the endpoint, the shard port.
EXPOSE 7000/tcp 8000/udp 8000/tcp 9000/tcp 10000/tcp 11000/tcp
ENTRYPOINT ["tierkv"]
CMD ["serve"]
