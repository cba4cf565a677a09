package target

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Scheme begins the name of a target in a store.
const Scheme = "s3://"

// linkLife covers a node's wait for its turn, and clocks that differ.
const linkLife = time.Hour

// StoreFlags say how to reach a store. No address is contacted, and no credentials are sought, but those that they name.
type StoreFlags struct {
	Endpoint string `name:"s3-endpoint" env:"CATENA_S3_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"The store of an s3:// target, such as https://s3.eu-west-1.amazonaws.com."`
	Region   string `name:"s3-region" env:"CATENA_S3_REGION,AWS_REGION" placeholder:"NAME" help:"The bucket's region (default: ask the store)."`
	// Role spares the operator a stored secret key. It is off because it asks a metadata service, which the
	// user has not named. Turn it on where AWS gives the machine a role. See journal/backups-in-pieces.md.
	Role bool `name:"s3-role" env:"CATENA_S3_ROLE" help:"Get the credentials of this machine's or pod's role from AWS, instead of from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
}

// Open returns the target that a folder's path or s3://BUCKET/PREFIX names. It does no I/O.
func (f *StoreFlags) Open(name string) (Target, error) {
	place, inStore := strings.CutPrefix(name, Scheme)
	if !inStore {
		return Folder(name), nil
	}
	// Neither text is quoted, since a mistaken one may hold a password.
	bucketName, prefix, _ := strings.Cut(place, "/")
	if s3utils.CheckValidBucketName(bucketName) != nil || strings.Contains(bucketName, ":") || strings.Contains(prefix, "?") {
		return nil, errors.New("a target in a store is s3://BUCKET/PREFIX, with no credentials, port or query")
	}
	if f.Endpoint == "" {
		return nil, errors.New("a target in a store needs --s3-endpoint, such as https://s3.eu-west-1.amazonaws.com")
	}
	endpoint, err := url.Parse(strings.TrimSuffix(f.Endpoint, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.String() != endpoint.Scheme+"://"+endpoint.Host {
		return nil, errors.New("--s3-endpoint is https://HOST or http://HOST, with at most a port after it")
	}
	keys, err := f.credentials()
	if err != nil {
		return nil, err
	}
	// The callers repeat what fails, for as long as their user wants.
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: f.Region, Transport: storesOwn{web.Transport}, MaxRetries: 1,
	})
	if err != nil {
		return nil, fmt.Errorf("--s3-endpoint: %w", err)
	}
	return &bucket{client, bucketName, strings.Trim(path.Clean("/"+prefix), "/")}, nil
}

func (f *StoreFlags) credentials() (*credentials.Credentials, error) {
	if f.Role {
		return credentials.NewIAM(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")), nil
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("a target in a store needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or --s3-role")
	}
	return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
}

// bucket is the objects under a prefix.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func (b *bucket) String() string { return Scheme + path.Join(b.name, b.prefix) }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

func (b *bucket) Sub(name string) Target { return &bucket{b.client, b.name, b.key(name)} }

func (b *bucket) Link(ctx context.Context, method, name string) (Link, error) {
	signed, err := b.client.Presign(ctx, method, b.name, b.key(name), linkLife, nil)
	if err != nil {
		return Link{}, explain(Path(b, name), err)
	}
	return Link{Name: Path(b, name), URL: signed.String()}, nil
}

// Open goes the way that the nodes go, so that a store which refuses links says so at once.
func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	link, err := b.Link(ctx, http.MethodGet, name)
	if err != nil {
		return nil, err
	}
	return link.Open(ctx)
}

func (b *bucket) OpenPart(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	link, err := b.Link(ctx, http.MethodGet, name)
	if err != nil {
		return nil, err
	}
	return link.OpenPart(ctx, offset, size)
}

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	return b.put(ctx, name, content, minio.PutObjectOptions{})
}

// ErrNoConditions says that a store cannot keep one command from replacing what another has written.
var ErrNoConditions = errors.New("the store lacks conditional writes (If-None-Match), which keep two commands from spoiling each other's files; use one that has them, or a folder")

func (b *bucket) Create(ctx context.Context, name string, content []byte) error {
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	err := b.put(ctx, name, content, ifAbsent)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Status == http.StatusNotImplemented {
		return explain(Path(b, name), ErrNoConditions)
	}
	return err
}

func (b *bucket) put(ctx context.Context, name string, content []byte, o minio.PutObjectOptions) error {
	o.SendContentMd5, o.DisableMultipart, o.DisableContentSha256 = true, true, true
	_, err := b.client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(content), int64(len(content)), o)
	return explain(Path(b, name), err)
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return explain(Path(b, name), b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{}))
}

func (b *bucket) List(ctx context.Context) (map[string]int64, error) {
	sizes, prefix := map[string]int64{}, strings.TrimPrefix(b.prefix+"/", "/")
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, explain(b.String(), object.Err)
		}
		// Consoles make a folder as an object with the prefix's own name.
		if name := strings.TrimPrefix(object.Key, prefix); name != "" {
			sizes[name] = object.Size
		}
	}
	return sizes, context.Cause(ctx)
}

// storesOwn turns a 403 or a 404 without an error of S3 into a Refusal without a code, which may pass. Such an answer is a
// proxy's, as when it has no route. The library would give it a lasting code, and take it for a missing bucket or file.
type storesOwn struct{ http.RoundTripper }

func (s storesOwn) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusNotFound {
		return response, err
	}
	defer response.Body.Close()
	refusal, body := readRefusal(response)
	if refusal.Code == "" {
		return nil, refusal
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// Refusal is a store's answer. It leaves out the store's own words, which may repeat the request's credentials.
type Refusal struct {
	Status int
	Code   string
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("the store answered %d %.64s", r.Status, cmp.Or(r.Code, http.StatusText(r.Status)))
}

// Is tells a missing file from a missing bucket.
func (r *Refusal) Is(other error) bool {
	return other == fs.ErrNotExist && r.Code == minio.NoSuchKey || other == fs.ErrExist && r.Status == http.StatusPreconditionFailed
}

// lastingCodes are the answers that only an operator can change. Stores and the proxies before them have too many
// ways to say "not now" to list those, and to wait in vain costs less than to end an archive.
var lastingCodes = []string{
	"AccessDenied", "AccountProblem", "AllAccessDisabled", "AuthorizationHeaderMalformed", "AuthorizationQueryParametersError", "ExpiredToken", "InvalidAccessKeyId",
	"InvalidBucketName", "InvalidObjectState", "InvalidRange", "InvalidToken", "NoSuchBucket", "NoSuchKey", "PermanentRedirect", "SignatureDoesNotMatch",
}

// Lasting reports whether the same request would fail in the same way.
func Lasting(err error) bool {
	if refusal, ok := errors.AsType[*Refusal](err); ok && slices.Contains(lastingCodes, refusal.Code) {
		return true
	}
	return errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError)) || errors.Is(err, fs.ErrExist) || errors.Is(err, ErrNoConditions)
}

// explain names the file, and drops the URL.
func explain(name string, err error) error {
	if err == nil {
		return nil
	}
	if answer, ok := errors.AsType[minio.ErrorResponse](err); ok {
		err = &Refusal{answer.StatusCode, answer.Code}
	} else if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err
	}
	return fmt.Errorf("%s: %w", name, err)
}
