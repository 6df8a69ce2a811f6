# Build it in the repository's root: docker build -f deploy/Dockerfile --build-arg VERSION=v1.0.0 -t qgraph .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=devel
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X main.version=$VERSION" -o /output/qgraph ./cmd/qgraph \
    && mkdir -p /output/state/qgraph

FROM scratch
COPY --from=build /output/qgraph /qgraph
# For an identity provider and for object storage.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /output/state /var/lib
USER 65532:65532
VOLUME /var/lib/qgraph
# Port 7401 has the probes: /livez for liveness, /readyz for load balancers, /healthz to pace a rolling update.
EXPOSE 7400 7401
# Mount a directory with qgraph.yaml and the certificates at /etc/qgraph.
ENV QGRAPH_CONFIG=/etc/qgraph/qgraph.yaml
ENTRYPOINT ["/qgraph"]
CMD ["server"]
