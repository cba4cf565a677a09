package target_test

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/check/teststore"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func setKeys(t *testing.T, id, secret string) {
	t.Setenv("AWS_ACCESS_KEY_ID", id)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	t.Setenv("AWS_SESSION_TOKEN", "")
}

func keepsFiles(t *testing.T, where target.Target) {
	ctx := t.Context()
	if _, err := where.Open(ctx, "a"); !errors.Is(err, fs.ErrNotExist) || !target.Lasting(err) || len(must(where.List(ctx))) > 0 {
		t.Errorf("a new target gave %v", err)
	}
	check(t, where.Create(ctx, "a", []byte("first")))
	if err := where.Create(ctx, "a", []byte("second")); !errors.Is(err, fs.ErrExist) || string(must(target.Read(ctx, where, "a"))) != "first" {
		t.Errorf("a second creation gave %v", err)
	}
	check(t, errors.Join(where.Put(ctx, "a", []byte("third!")), where.Put(ctx, "b", []byte("b")), where.Sub("in").Create(ctx, "c", []byte("c"))))
	check(t, errors.Join(where.Delete(ctx, "b"), where.Delete(ctx, "b")))
	if got := must(where.List(ctx)); !maps.Equal(got, map[string]int64{"a": 6, "in/": 0}) || must(where.Sub("in").List(ctx))["c"] != 1 {
		t.Errorf("the target has %v", got)
	}
}

func TestAFolderKeepsFiles(t *testing.T) {
	keepsFiles(t, target.Folder(filepath.Join(t.TempDir(), "new", "folder")))
}

func TestAStore(t *testing.T) {
	store, ctx := teststore.Start(t), t.Context()
	flags := &target.StoreFlags{Endpoint: store.Endpoint}
	open := func(t *testing.T, name, secret string) target.Target {
		setKeys(t, teststore.AccessKey, secret)
		return must(flags.Open(name))
	}
	t.Run("keeps files", func(t *testing.T) {
		check(t, open(t, "s3://backups/Zoë's +1 too", teststore.SecretKey).Create(ctx, "neighbour", []byte("n")))
		keepsFiles(t, open(t, "s3://backups/Zoë's +1/", teststore.SecretKey))
	})
	t.Run("takes only the right bytes by a link", func(t *testing.T) {
		where, sum := open(t, "s3://backups/links", teststore.SecretKey), md5.Sum([]byte("right"))
		link := must(where.(target.Shared).Link(ctx, http.MethodPut, "piece"))
		if err := link.Put(ctx, []byte("wrong"), sum[:]); err == nil || target.Lasting(err) {
			t.Errorf("changed bytes gave %v", err)
		}
		if check(t, link.Put(ctx, []byte("right"), sum[:])); string(must(target.Read(ctx, where, "piece"))) != "right" {
			t.Error("the link has stored something else")
		}
		if said := fmt.Sprint(link, link.Place()); strings.Contains(link.URL, teststore.SecretKey) || strings.Contains(said, "X-Amz") {
			t.Errorf("a link shows as %s", said)
		}
	})
	t.Run("says what is wrong, and no more", func(t *testing.T) {
		for because, where := range map[string]target.Target{
			"SignatureDoesNotMatch": open(t, "s3://backups/x", "another-secret"), "NoSuchBucket": open(t, "s3://missing/x", teststore.SecretKey),
		} {
			if _, err := where.Open(ctx, "a"); !target.Lasting(err) || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), because) {
				t.Errorf("want %s: %v", because, err)
			}
		}
		where := open(t, "s3://backups/x", teststore.SecretKey)
		must(where.List(ctx))
		store.Filter(func(http.ResponseWriter, *http.Request) bool { panic(http.ErrAbortHandler) })
		defer store.Filter(nil)
		if _, err := where.Open(ctx, "a"); err == nil || target.Lasting(err) || strings.Contains(err.Error(), "made-up") || strings.Contains(err.Error(), "X-Amz") {
			t.Errorf("a broken connection gave %v", err)
		}
	})
	t.Run("may get over an answer that it does not explain", func(t *testing.T) {
		where := open(t, "s3://backups/x", teststore.SecretKey)
		must(where.List(ctx))
		defer store.Filter(nil)
		for status, body := range map[int]string{408: "", 499: "", 404: "<html>no upstream</html>", 403: "denied", 400: "<Error><Code>Throttling</Code></Error>"} {
			store.Filter(func(w http.ResponseWriter, _ *http.Request) bool { http.Error(w, body, status); return true })
			_, opened := where.Open(ctx, "a")
			_, listed := where.List(ctx)
			for _, err := range []error{opened, listed, where.Create(ctx, "a", nil)} {
				if err == nil || target.Lasting(err) || errors.Is(err, fs.ErrNotExist) {
					t.Errorf("an answer of %d gave %v, for good", status, err)
				}
			}
		}
	})
	t.Run("asks for a role only when told to", func(t *testing.T) {
		var asked atomic.Int64
		roles := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1); !strings.HasSuffix(r.URL.Path, "/role") {
				fmt.Fprint(w, "role")
				return
			}
			fmt.Fprintf(w, `{"Code": "Success", "AccessKeyId": %q, "SecretAccessKey": %q, "Expiration": %q}`,
				teststore.AccessKey, teststore.SecretKey, time.Now().Add(time.Hour).Format(time.RFC3339))
		}))
		defer roles.Close()
		// Any of these would send the library elsewhere than to the test's own server.
		for _, name := range []string{"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"} {
			t.Setenv(name, "")
		}
		t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", roles.URL)
		setKeys(t, "", "")
		if _, err := flags.Open("s3://backups"); err == nil || !strings.Contains(err.Error(), "--s3-role") || asked.Load() > 0 {
			t.Fatalf("with no keys: %v, after %d questions", err, asked.Load())
		}
		if must(must((&target.StoreFlags{Endpoint: store.Endpoint, Role: true}).Open("s3://backups")).List(ctx)); asked.Load() == 0 {
			t.Error("the role was not asked for")
		}
	})
}

func TestABadTargetIsRefusedAndNotRepeated(t *testing.T) {
	setKeys(t, "id", "secret")
	const local = "http://127.0.0.1:1"
	for _, c := range [][2]string{
		{"s3://", local}, {"s3://id:hunter2@bucket/x", local}, {"s3://host:9000/bucket", local}, {"s3://bucket/x?key=hunter2", local},
		{"s3://bucket", ""}, {"s3://bucket", "127.0.0.1:1"}, {"s3://bucket", "http://id:hunter2@127.0.0.1:1"}, {"s3://bucket", local + "/hunter2"}, {"s3://bucket", "http://"},
	} {
		if _, err := (&target.StoreFlags{Endpoint: c[1]}).Open(c[0]); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q gave %v", c, err)
		}
	}
}

func TestAKeyThatIsRefusedIsNotTriedAgain(t *testing.T) {
	for _, code := range []string{"ExpiredToken", "InvalidToken", "InvalidAccessKeyId"} {
		if !target.Lasting(&target.Refusal{Status: http.StatusBadRequest, Code: code}) {
			t.Errorf("%s counts as passing", code)
		}
	}
}
