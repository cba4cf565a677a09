//go:build ignore

package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// The rehearsal has a loopback of its own, so the usual ports are free. Port 8001 is that of `kubectl proxy`.
const apiPrefix = "http://127.0.0.1:8001/api/v1/namespaces/" + namespace

func startControlPlane() {
	token := rand.Text()
	must(os.WriteFile(in("tokens"), []byte(token+",admin,1,system:masters\n"), 0o600))
	must(os.Setenv("KUBECONFIG", in("kubeconfig")))
	must(os.Setenv("KUBECACHEDIR", in("cache")))
	run(exec.Command("openssl", "genrsa", "-out", in("accounts.key"), "2048"))
	spawn("etcd", "--data-dir", in("etcd"), "--unsafe-no-fsync")
	spawn("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--cert-dir", in("pki"), "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
		"--endpoint-reconciler-type=none", "--token-auth-file", in("tokens"), "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=https://127.0.0.1", "--service-account-key-file", in("accounts.key"), "--service-account-signing-key-file", in("accounts.key"),
		"--disable-admission-plugins=ServiceAccount,StorageObjectInUseProtection")
	for _, setting := range [][]string{
		{"set-cluster", "here", "--server=https://127.0.0.1:6443", "--certificate-authority", in("pki", "apiserver.crt")},
		{"set-credentials", "admin", "--token", token},
		{"set-context", "here", "--cluster=here", "--user=admin", "--namespace", namespace},
		{"use-context", "here"},
	} {
		must(kubectl(append([]string{"config"}, setting...)...).Run())
	}
	await("the API server", func() bool { return kubectl("get", "--raw", "/readyz").Run() == nil })
	spawn("kube-controller-manager", "--kubeconfig", in("kubeconfig"), "--secure-port=0", "--leader-elect=false", "--controllers=statefulset,disruption")
	spawn("kubectl", "proxy")
}

func spawn(program string, args ...string) {
	output, err := os.Create(in(program + ".log"))
	must(err)
	defer output.Close()
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
}

func kubectl(args ...string) *exec.Cmd { return exec.Command("kubectl", args...) }

func updateScript() *exec.Cmd {
	cmd := exec.Command("./update.sh")
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// evict is one try of `kubectl drain`.
func evict(name string) error {
	return callAPI(http.MethodPost, "/pods/"+name+"/eviction", fmt.Sprintf(`{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":%q}}`, name), nil)
}

// callAPI takes a path within the namespace. The reply may be nil.
func callAPI(method, path, body string, reply any) error {
	request, err := http.NewRequest(method, apiPrefix+path, strings.NewReader(body))
	must(err)
	if request.Header.Set("Content-Type", "application/json"); method == http.MethodPatch {
		request.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("%s %s: %s", method, path, bytes.TrimSpace(text))
	case reply == nil:
		return nil
	}
	return json.Unmarshal(text, reply)
}
