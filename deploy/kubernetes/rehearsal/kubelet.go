//go:build ignore

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
)

// firstPods counts the members and nodes of the manifests.
const firstPods = 8

var (
	// guarded is set while Kubernetes may delete a pod only if all others run, and a ready one only if the cluster is whole.
	guarded atomic.Bool
	// heldBack is the name of a pod that does not start.
	heldBack atomic.Value
)

// playKubelets gives each pod that the controllers make a life of its own, and tells it of its deletion.
func playKubelets() {
	ends, known := map[types.UID]context.CancelFunc{}, map[string]bool{}
	for ; ; time.Sleep(200 * time.Millisecond) {
		var list core.PodList
		if callAPI(http.MethodGet, "/pods", "", &list) != nil {
			continue
		}
		for _, object := range list.Items {
			if ends[object.UID] == nil {
				life, end := context.WithCancel(context.Background())
				go (&pod{Pod: object}).live(life, known[object.Name])
				ends[object.UID], known[object.Name] = end, true
			}
			if object.DeletionTimestamp != nil {
				ends[object.UID]()
			}
		}
	}
}

func (p *pod) live(life context.Context, returns bool) {
	path := "/pods/" + p.Name
	must(callAPI(http.MethodPost, path+"/binding", fmt.Sprintf(`{"metadata":{"name":%q},"target":{"kind":"Node","name":%q}}`, p.Name, p.machine()), nil))
	if returns {
		time.Sleep(*away)
	}
	await(p.Name+" to be let in", func() bool { return heldBack.Load() != p.Name })
	p.start()
	go p.probe(life)
	<-life.Done()
	if guarded.Load() {
		p.checkMayStop()
	}
	p.stop()
	must(callAPI(http.MethodDelete, path, `{"gracePeriodSeconds":0}`, nil))
}

func (p *pod) checkMayStop() {
	if count := len(podNames()); count < firstPods {
		log.Fatalf("Kubernetes deletes %s while only %d pods run", p.Name, count)
	}
	if !p.ready.Load() {
		return
	}
	text, _ := operator("status", "--json").Output()
	type member struct{ State string }
	var status struct {
		Whole      bool
		Membership []member
	}
	must(json.Unmarshal(text, &status))
	if !status.Whole || slices.ContainsFunc(status.Membership, func(m member) bool { return m.State != "up" }) {
		log.Fatalf("Kubernetes deletes %s, and the status is %s", p.Name, text)
	}
}

func (p *pod) probe(life context.Context) {
	began, c := time.Now(), p.container()
	p.report(false)
	for life.Err() == nil && !p.passes(c.StartupProbe) {
		time.Sleep(seconds(c.StartupProbe.PeriodSeconds))
	}
	if !p.passes(c.LivenessProbe) && life.Err() == nil {
		log.Fatalf("%s has started, and fails its liveness probe", p.Name)
	}
	// against counts the results in a row that differ from the pod's condition.
	for against, probe := int32(0), c.ReadinessProbe; life.Err() == nil; time.Sleep(seconds(probe.PeriodSeconds)) {
		passes := p.passes(probe)
		if against++; passes == p.ready.Load() {
			against = 0
		} else if passes && against >= probe.SuccessThreshold || !passes && against >= probe.FailureThreshold {
			log.Printf("after %.0f s, that %s is ready is %v", time.Since(began).Seconds(), p.Name, passes)
			p.report(passes)
			against = 0
		}
	}
}

func (p *pod) report(ready bool) {
	condition := map[bool]core.ConditionStatus{true: core.ConditionTrue, false: core.ConditionFalse}[ready]
	patch := fmt.Sprintf(`{"metadata":{"uid":%q},"status":{"phase":"Running","conditions":[{"type":"Ready","status":%q}]}}`, p.UID, condition)
	// This fails only for a pod that has just been deleted.
	_ = callAPI(http.MethodPatch, "/pods/"+p.Name+"/status", patch, nil)
	p.ready.Store(ready)
}

func (p *pod) passes(probe *core.Probe) bool {
	if probe.Exec != nil {
		return p.command(probe.Exec.Command).Run() == nil
	}
	ports := p.container().Ports
	i := slices.IndexFunc(ports, func(port core.ContainerPort) bool { return port.Name == probe.HTTPGet.Port.StrVal })
	client := http.Client{Timeout: seconds(probe.TimeoutSeconds)}
	reply, err := client.Get(fmt.Sprintf("http://%s:%d%s", p.ip, ports[i].ContainerPort, probe.HTTPGet.Path))
	return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
}

func seconds[N int32 | int64](n N) time.Duration { return time.Duration(n) * time.Second }
