//go:build ignore

// This program plays the kubelet and the controller of StatefulSets. rehearse.sh builds and starts it.
// Each pod is a process in a root folder that has only what the image and the volumes would give it.
package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
)

const (
	namespace = "catena"
	patience  = 10 * time.Minute
)

var (
	work           = flag.String("work", "", "a folder with the program")
	withoutStartup = flag.Bool("without-startup-probe", false, "go by /readyz alone, to show what the probe prevents")
	away           = flag.Duration("away", 8*time.Second, "how long a pod takes to come back")
	extraEnv       = flag.String("env", "", "one more variable for each pod")

	// dns guards the pods' addresses, and the hosts file that all share.
	dns     sync.Mutex
	pods    []*pod
	lastIP  int
	uid     = uint32(65532)
	servers = fmt.Sprintf("*.catena-member.%[1]s.svc,*.catena-node.%[1]s.svc,catena-node.%[1]s.svc", namespace)
)

type pod struct {
	set     *apps.StatefulSet
	ordinal int
	ip      string
	process *exec.Cmd
	// stopping tells an end that was asked for from a crash.
	stopping atomic.Bool
	ended    chan struct{}
}

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	must(exec.Command("ip", "link", "set", "lo", "up").Run())
	run(exec.Command(in("catena"), "certs", "ca", "--dir", in("certs")))
	run(exec.Command(in("catena"), "certs", "issue", "tls", "--role", "node", "--hosts", servers, "--dir", in("certs")))
	run(exec.Command(in("catena"), "certs", "issue", "ops", "--role", "admin", "--dir", in("certs")))
	must(os.WriteFile(in("hosts"), nil, 0o644))
	makeRoot("ops", "ops", "/etc/catena", "/var/lib/catena")
	var sets [][]*pod
	for _, set := range load(flag.Args()) {
		mounts := set.Spec.Template.Spec.Containers[0].VolumeMounts
		for i := range int(*set.Spec.Replicas) {
			pods = append(pods, &pod{set: set, ordinal: i})
			makeRoot(pods[len(pods)-1].name(), "tls", mounts[1].MountPath, mounts[0].MountPath)
		}
		sets = append(sets, pods[len(pods)-int(*set.Spec.Replicas):])
	}

	log.Print("a cold start")
	each(pods, func(p *pod) { p.start(); p.awaitReady() })
	run(operator("status"))

	log.Print("an update of both sets at once, under load")
	updated := make(chan struct{})
	go func() {
		time.Sleep(5 * time.Second)
		each(sets, update)
		close(updated)
	}()
	failures := trade(updated)

	log.Print("a node restarts while another is away")
	absent, restarted := sets[1][0], sets[1][1]
	absent.stop()
	restarted.stop()
	restarted.start()
	await("a write", func() bool {
		return restarted.command([]string{"/catena", "add", "p", "n", "1", "--id", "once"}).Run() == nil
	})
	if restarted.command(restarted.container().StartupProbe.Exec.Command).Run() == nil {
		log.Fatal("it is ready, although no process can be stopped")
	}
	log.Print("it serves, and is not ready")
	absent.start()
	each(pods, (*pod).awaitReady)

	log.Print("a cold start with data, in which a member and a node are late")
	each(pods, (*pod).stop)
	each(pods, func(p *pod) {
		if p.ordinal == 0 {
			time.Sleep(*away)
		}
		p.start()
		p.awaitReady()
	})
	run(operator("verify"))
	each(pods, (*pod).stop)
	if failures > 0 {
		log.Fatalf("%d calls have failed", failures)
	}
	log.Print("all is well")
}

// load refuses any field that the API does not have.
func load(files []string) (sets []*apps.StatefulSet) {
	scheme := runtime.NewScheme()
	must(errors.Join(core.AddToScheme(scheme), apps.AddToScheme(scheme), policy.AddToScheme(scheme)))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for _, file := range files {
		text, err := os.ReadFile(file)
		must(err)
		for documents := yaml.NewYAMLReader(bufio.NewReader(bytes.NewReader(text))); ; {
			document, err := documents.Read()
			if errors.Is(err, io.EOF) {
				break
			}
			must(err)
			object, _, err := decoder.Decode(document, nil, nil)
			must(err)
			if set, ok := object.(*apps.StatefulSet); ok {
				sets = append(sets, set)
			}
		}
	}
	return sets
}

// update replaces the pods from the last down, each once the one before is ready.
func update(set []*pod) {
	for _, p := range slices.Backward(set) {
		p.stop()
		time.Sleep(*away)
		p.start()
		p.awaitReady()
	}
}

// trade runs audited benchmarks until it is told to end, and counts the calls that fail.
func trade(end chan struct{}) (failures int) {
	for {
		bench := operator("bench", "trade", "--realms", "50", "--players", "200", "--rate", "2000", "--duration", "40s", "--warm-up", "0s", "--json")
		bench.Stderr = os.Stderr
		out, err := bench.Output()
		var report struct {
			Errors int     `json:"errors"`
			MaxMS  float64 `json:"max_ms"`
		}
		must(errors.Join(err, json.Unmarshal(out, &report)))
		log.Printf("the audit is right, %d calls have failed, and the slowest took %.0f ms", report.Errors, report.MaxMS)
		failures += report.Errors
		select {
		case <-end:
			return failures
		default:
		}
	}
}

func (p *pod) name() string { return fmt.Sprint(p.set.Name, "-", p.ordinal) }

func (p *pod) container() *core.Container { return &p.set.Spec.Template.Spec.Containers[0] }

// start gives the pod a new address, as Kubernetes would.
func (p *pod) start() {
	p.publish(true)
	output, err := os.OpenFile(in(p.name()+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer output.Close()
	p.process, p.ended = p.command(append([]string{"/catena"}, p.container().Args...)), make(chan struct{})
	p.process.Stdout, p.process.Stderr = output, output
	p.stopping.Store(false)
	must(p.process.Start())
	go func() {
		if err := p.process.Wait(); !p.stopping.Load() {
			text, _ := os.ReadFile(output.Name())
			log.Fatalf("%s has ended: %v\n%s", p.name(), err, text)
		}
		close(p.ended)
	}()
}

func (p *pod) stop() {
	p.stopping.Store(true)
	must(p.process.Process.Signal(syscall.SIGTERM))
	select {
	case <-p.ended:
	case <-time.After(time.Duration(*p.set.Spec.Template.Spec.TerminationGracePeriodSeconds) * time.Second):
		log.Fatalf("%s has not ended within its grace", p.name())
	}
	p.publish(false)
}

func (p *pod) publish(present bool) {
	dns.Lock()
	defer dns.Unlock()
	if p.ip = ""; present {
		lastIP++
		p.ip = fmt.Sprint("127.1.0.", lastIP)
	}
	var hosts []byte
	for _, p := range pods {
		if service := p.set.Spec.ServiceName + "." + namespace + ".svc"; p.ip != "" {
			hosts = fmt.Appendf(hosts, "%s %s.%s %s\n", p.ip, p.name(), service, service)
		}
	}
	// The file keeps its length, so no reader finds it empty.
	file, err := os.OpenFile(in("hosts"), os.O_WRONLY, 0)
	must(err)
	_, err = fmt.Fprintf(file, "%-4000s\n", hosts)
	must(errors.Join(err, file.Close()))
}

func (p *pod) awaitReady() {
	began, c := time.Now(), p.container()
	if !*withoutStartup {
		await(p.name()+" to start", func() bool { return p.command(c.StartupProbe.Exec.Command).Run() == nil })
	}
	for _, probe := range []*core.Probe{c.LivenessProbe, c.ReadinessProbe} {
		i := slices.IndexFunc(c.Ports, func(port core.ContainerPort) bool { return port.Name == probe.HTTPGet.Port.StrVal })
		url := fmt.Sprintf("http://%s:%d%s", p.ip, c.Ports[i].ContainerPort, probe.HTTPGet.Path)
		await(url, func() bool {
			reply, err := http.Get(url)
			return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
		})
	}
	log.Printf("%s is ready after %.1f s", p.name(), time.Since(began).Seconds())
}

// command has the container's environment, and the machines are in three zones.
func (p *pod) command(args []string) *exec.Cmd {
	fields := map[string]string{
		"metadata.name": p.name(), "metadata.namespace": namespace, "status.podIP": p.ip, "spec.nodeName": fmt.Sprint("machine-", p.ordinal),
		"metadata.labels['topology.kubernetes.io/zone']": fmt.Sprint("zone-", p.ordinal%3),
	}
	env, earlier := strings.Fields(*extraEnv), []string{}
	for _, v := range p.container().Env {
		value := strings.NewReplacer(earlier...).Replace(v.Value)
		if v.ValueFrom != nil {
			value = fields[v.ValueFrom.FieldRef.FieldPath]
		}
		env, earlier = append(env, v.Name+"="+value), append(earlier, "$("+v.Name+")", value)
	}
	return inRoot(p.name(), env, args)
}

func operator(args ...string) *exec.Cmd {
	return inRoot("ops", []string{
		"CATENA_CLUSTER=catena-node." + namespace + ".svc:7400",
		"CATENA_TLS_CA=/etc/catena/ca.crt", "CATENA_TLS_CERT=/etc/catena/ops.crt", "CATENA_TLS_KEY=/etc/catena/ops.key",
	}, append([]string{"/catena"}, args...))
}

func inRoot(name string, env, args []string) *exec.Cmd {
	return &exec.Cmd{Path: args[0], Args: args, Env: env, Dir: "/", SysProcAttr: &syscall.SysProcAttr{
		Chroot: in(name), Credential: &syscall.Credential{Uid: uid, Gid: uid}, Pdeathsig: syscall.SIGKILL,
	}}
}

// makeRoot gives the volumes the owner and the modes that fsGroup does. The user can write nowhere else.
func makeRoot(name, certificate, secret, data string) {
	for _, folder := range []string{"proc", secret, data} {
		must(os.MkdirAll(in(name, folder), 0o755))
	}
	must(errors.Join(os.Link(in("catena"), in(name, "catena")), os.Link(in("hosts"), in(name, "etc/hosts"))))
	must(errors.Join(os.Chown(in(name, data), 0, int(uid)), os.Chmod(in(name, data), os.ModeSetgid|0o775)))
	for _, file := range []string{"ca.crt", certificate + ".crt", certificate + ".key"} {
		path := in(name, secret, file)
		must(errors.Join(os.Link(in("certs", file), path), os.Chown(path, 0, int(uid)), os.Chmod(path, 0o440)))
	}
	must(syscall.Mount("/proc", in(name, "proc"), "", syscall.MS_BIND|syscall.MS_REC, ""))
}

func in(parts ...string) string { return filepath.Join(*work, filepath.Join(parts...)) }

func each[T any](all []T, do func(T)) {
	var group sync.WaitGroup
	for _, one := range all {
		group.Go(func() { do(one) })
	}
	group.Wait()
}

func await(what string, holds func() bool) {
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			log.Fatalf("gave up waiting for %s", what)
		}
	}
}

func run(cmd *exec.Cmd) {
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	must(cmd.Run())
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
