//go:build ignore

package main

import (
	"errors"
	"fmt"
	"log"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
)

const uid = 65532

var (
	// dns guards the pods that run, and the hosts file that all share.
	dns    sync.Mutex
	pods   = map[string]*pod{}
	lastIP int
)

// pod is a process in a root folder that has only what the image and the volumes would give it.
type pod struct {
	core.Pod
	ip, root string
	process  *exec.Cmd
	ready    atomic.Bool
	// stopping tells an end that was asked for from a crash.
	stopping atomic.Bool
	ended    chan struct{}
}

// running returns the pod of that name, or nil.
func running(name string) *pod {
	dns.Lock()
	defer dns.Unlock()
	return pods[name]
}

func podNames() []string {
	dns.Lock()
	defer dns.Unlock()
	return slices.Collect(maps.Keys(pods))
}

func (p *pod) container() *core.Container { return &p.Spec.Containers[0] }

func (p *pod) ordinal() int {
	n, err := strconv.Atoi(p.Labels["apps.kubernetes.io/pod-index"])
	must(err)
	return n
}

func (p *pod) machine() string { return fmt.Sprint("machine-", p.ordinal()) }

// start gives the pod a new address, as Kubernetes would.
func (p *pod) start() {
	p.mount()
	output, err := os.OpenFile(in(p.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer output.Close()
	dns.Lock()
	defer dns.Unlock()
	lastIP++
	p.ip, pods[p.Name] = fmt.Sprint("127.1.0.", lastIP), p
	publish()
	p.process, p.ended = p.command(append([]string{"/catena"}, p.container().Args...)), make(chan struct{})
	p.process.Stdout, p.process.Stderr = output, output
	must(p.process.Start())
	go func() {
		if err := p.process.Wait(); !p.stopping.Load() {
			text, _ := os.ReadFile(output.Name())
			log.Fatalf("%s has ended: %v\n%s", p.Name, err, text)
		}
		close(p.ended)
	}()
}

// mount gives the pod the root folder of its volume's claim, which is new if that is.
func (p *pod) mount() {
	var claim core.PersistentVolumeClaim
	must(callAPI(http.MethodGet, "/persistentvolumeclaims/data-"+p.Name, "", &claim))
	p.root = string(claim.UID)
	if _, err := os.Stat(in(p.root)); err == nil {
		return
	}
	var secret string
	var writable []string
	for _, m := range p.container().VolumeMounts {
		if m.ReadOnly {
			secret = m.MountPath
		} else {
			writable = append(writable, m.MountPath)
		}
	}
	makeRoot(p.root, "tls", secret, writable...)
}

func (p *pod) stop() {
	p.stopping.Store(true)
	must(p.process.Process.Signal(syscall.SIGTERM))
	select {
	case <-p.ended:
	case <-time.After(seconds(*p.Spec.TerminationGracePeriodSeconds)):
		log.Fatalf("%s has not ended within its grace", p.Name)
	}
	dns.Lock()
	defer dns.Unlock()
	delete(pods, p.Name)
	publish()
}

// publish needs the lock dns.
func publish() {
	var hosts []byte
	for _, p := range pods {
		service := p.Spec.Subdomain + "." + namespace + ".svc"
		hosts = fmt.Appendf(hosts, "%s %s.%s %s\n", p.ip, p.Name, service, service)
	}
	// The file keeps its length, so no reader finds it empty.
	file, err := os.OpenFile(in("hosts"), os.O_WRONLY, 0)
	must(err)
	_, err = fmt.Fprintf(file, "%-4000s\n", hosts)
	must(errors.Join(err, file.Close()))
}

// command has the container's environment, and the machines are in three zones.
func (p *pod) command(args []string) *exec.Cmd {
	fields := map[string]string{
		"metadata.name": p.Name, "metadata.namespace": namespace, "status.podIP": p.ip, "spec.nodeName": p.machine(),
		"metadata.labels['topology.kubernetes.io/zone']": fmt.Sprint("zone-", p.ordinal()%3),
	}
	env, earlier := strings.Fields(*extraEnv), []string{}
	for _, v := range p.container().Env {
		value := strings.NewReplacer(earlier...).Replace(v.Value)
		if v.ValueFrom != nil {
			value = fields[v.ValueFrom.FieldRef.FieldPath]
		}
		env, earlier = append(env, v.Name+"="+value), append(earlier, "$("+v.Name+")", value)
	}
	return inRoot(p.root, env, args)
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
func makeRoot(name, certificate, secret string, writable ...string) {
	for _, folder := range append([]string{"proc", secret}, writable...) {
		must(os.MkdirAll(in(name, folder), 0o755))
	}
	must(errors.Join(os.Link(in("catena"), in(name, "catena")), os.Link(in("hosts"), in(name, "etc/hosts"))))
	for _, folder := range writable {
		must(errors.Join(os.Chown(in(name, folder), 0, uid), os.Chmod(in(name, folder), os.ModeSetgid|0o775)))
	}
	for _, file := range []string{"ca.crt", certificate + ".crt", certificate + ".key"} {
		path := in(name, secret, file)
		must(errors.Join(os.Link(in("certs", file), path), os.Chown(path, 0, uid), os.Chmod(path, 0o440)))
	}
	must(syscall.Mount("/proc", in(name, "proc"), "", syscall.MS_BIND|syscall.MS_REC, ""))
}
