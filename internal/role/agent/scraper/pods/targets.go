package pods

import (
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/discovery/targetgroup"
	"github.com/prometheus/prometheus/util/strutil"
)

// pod is what targets are made of. The names are those of the Kubernetes API.
type pod struct {
	Metadata struct {
		Name, Namespace, UID, ResourceVersion string
		Labels, Annotations                   map[string]string
		OwnerReferences                       []struct {
			Kind, Name string
			Controller bool
		}
	}
	Spec struct {
		NodeName                   string
		Containers, InitContainers []container
	}
	Status struct {
		Phase, PodIP, HostIP                     string
		Conditions                               []struct{ Type, Status string }
		ContainerStatuses, InitContainerStatuses []containerStatus
	}
}

type container struct {
	Name, Image string
	Ports       []struct {
		Name, Protocol string
		ContainerPort  int
	}
}

type containerStatus struct{ Name, ContainerID string }

// meta collects labels whose names begin with __meta_kubernetes_.
type meta model.LabelSet

func (m meta) set(name, value string) {
	m[model.LabelName(model.MetaLabelPrefix+"kubernetes_"+name)] = model.LabelValue(value)
}

// setAll adds a pod's labels or annotations. Of two keys that give one name, the later in the alphabet wins, so that a target keeps its labels.
func (m meta) setAll(kind string, values map[string]string) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		name := strutil.SanitizeLabelName(key)
		m.set("pod_"+kind+"_"+name, values[key])
		m.set("pod_"+kind+"present_"+name, "true")
	}
}

// targets returns one for each port of each container. A pod that has no address has none.
func (p *pod) targets() *targetgroup.Group {
	group := &targetgroup.Group{Source: "pod/" + p.Metadata.Namespace + "/" + p.Metadata.Name}
	if p.Status.PodIP == "" {
		return group
	}
	group.Labels = p.labels()
	for _, c := range p.Spec.Containers {
		group.Targets = append(group.Targets, c.targets(p.Status.PodIP, p.Status.ContainerStatuses, false)...)
	}
	for _, c := range p.Spec.InitContainers {
		group.Targets = append(group.Targets, c.targets(p.Status.PodIP, p.Status.InitContainerStatuses, true)...)
	}
	return group
}

func (p *pod) labels() model.LabelSet {
	m := meta{}
	m.set("namespace", p.Metadata.Namespace)
	m.set("pod_name", p.Metadata.Name)
	m.set("pod_uid", p.Metadata.UID)
	m.set("pod_node_name", p.Spec.NodeName)
	m.set("pod_ip", p.Status.PodIP)
	m.set("pod_host_ip", p.Status.HostIP)
	m.set("pod_phase", p.Status.Phase)
	m.set("pod_ready", "unknown")
	for _, condition := range p.Status.Conditions {
		if condition.Type == "Ready" {
			m.set("pod_ready", strings.ToLower(condition.Status))
		}
	}
	for _, owner := range p.Metadata.OwnerReferences {
		if owner.Controller {
			m.set("pod_controller_kind", owner.Kind)
			m.set("pod_controller_name", owner.Name)
		}
	}
	m.setAll("label", p.Metadata.Labels)
	m.setAll("annotation", p.Metadata.Annotations)
	return model.LabelSet(m)
}

// targets gives a container without ports one target at the bare address, to which a relabelling may add a port.
func (c container) targets(ip string, statuses []containerStatus, isInit bool) (all []model.LabelSet) {
	bare := meta{model.AddressLabel: model.LabelValue(ip)}
	bare.set("pod_container_name", c.Name)
	bare.set("pod_container_image", c.Image)
	bare.set("pod_container_init", strconv.FormatBool(isInit))
	for _, s := range statuses {
		if s.Name == c.Name {
			bare.set("pod_container_id", s.ContainerID)
		}
	}
	if len(c.Ports) == 0 {
		return []model.LabelSet{model.LabelSet(bare)}
	}
	for _, port := range c.Ports {
		m, number := maps.Clone(bare), strconv.Itoa(port.ContainerPort)
		m[model.AddressLabel] = model.LabelValue(net.JoinHostPort(ip, number))
		m.set("pod_container_port_number", number)
		m.set("pod_container_port_name", port.Name)
		m.set("pod_container_port_protocol", port.Protocol)
		all = append(all, model.LabelSet(m))
	}
	return all
}
