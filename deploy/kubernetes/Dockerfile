# In the repository's root: docker build -f deploy/kubernetes/Dockerfile -t REGISTRY/catena:VERSION .
FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /catena ./cmd/catena

FROM scratch
# Backups to S3 need the public CAs.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /catena /catena
USER 65532:65532
ENTRYPOINT ["/catena"]
