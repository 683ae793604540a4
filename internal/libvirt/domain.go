package libvirt

import (
	"encoding/xml"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// An Interface is a domain's network interface, and the VM that it is in Perch.
type Interface struct {
	Tenant, VM string
	Port, MAC  string
	Address    string // empty if Perch may choose
	Ticket     string // see package ticket
	Unplugged  bool   // the domain has no device for it

	// These count only for a VM that was stopped, and is started again.
	Groups    api.List
	Untracked bool
}

func (i Interface) String() string { return i.Tenant + "/" + i.VM }

// description is the part of a domain's XML that matters here.
type description struct {
	ID       int32 `xml:"id,attr"`
	Metadata struct {
		VMs []namedVM `xml:"https://github.com/kestrel-mobile/perch vms>vm"`
	} `xml:"metadata"`
	Interfaces []interfaceElement `xml:"devices>interface"`
}

type namedVM struct {
	Name    string `xml:"name,attr"`
	Port    string `xml:"port,attr"`
	Address string `xml:"address,attr"`
	Ticket  string `xml:"ticket,attr"`

	Groups    string `xml:"groups,attr"`
	Untracked bool   `xml:"untracked,attr"`
}

type interfaceElement struct {
	MAC struct {
		Address string `xml:"address,attr"`
	} `xml:"mac"`
	Target struct {
		Device string `xml:"dev,attr"`
	} `xml:"target"`
}

// A Domain is what a domain's XML says about Perch.
type Domain struct {
	ID         int32       // above zero while it runs or is paused
	Interfaces []Interface // that its metadata names
	Unnamed    []string    // the ports that its metadata does not name
}

// ParseDomain reads a domain's XML.
func ParseDomain(text string) (Domain, error) {
	var d description
	if err := xml.Unmarshal([]byte(text), &d); err != nil {
		return Domain{}, err
	}
	domain := Domain{ID: d.ID}
	macs := map[string]string{}
	for _, element := range d.Interfaces {
		port := element.Target.Device
		macs[port] = element.MAC.Address
		if strings.HasPrefix(port, route.PortPrefix) && !slices.ContainsFunc(d.Metadata.VMs, func(vm namedVM) bool { return vm.Port == port }) {
			domain.Unnamed = append(domain.Unnamed, port)
		}
	}
	for _, named := range d.Metadata.VMs {
		mac, plugged := macs[named.Port]
		tenant, vm, _ := strings.Cut(named.Name, "/")
		switch {
		case named.Port == "", slices.ContainsFunc(domain.Interfaces, func(i Interface) bool { return i.Port == named.Port }):
			continue
		case (tenant == "" || vm == "") && plugged:
			return Domain{}, fmt.Errorf("its metadata gives the port %s the name %q: write TENANT/VM", named.Port, named.Name)
		case tenant == "" || vm == "":
			continue
		}
		groups := api.ListOf(strings.Fields(strings.ReplaceAll(named.Groups, ",", " "))...)
		domain.Interfaces = append(domain.Interfaces, Interface{Tenant: tenant, VM: vm, Port: named.Port, MAC: mac, Address: named.Address,
			Ticket: strings.TrimSpace(named.Ticket), Unplugged: !plugged, Groups: groups, Untracked: named.Untracked})
	}
	return domain, nil
}

// A TicketedVM is a VM, and the ticket with which a host may take it.
type TicketedVM struct {
	api.VM
	Ticket string `json:"ticket,omitempty"`
}

// WriteXML prints what a domain needs in order to have these VMs as its interfaces.
func WriteXML(w io.Writer, vms []TicketedVM, mtu int) {
	fmt.Fprint(w, "<metadata>\n  <perch:vms xmlns:perch='https://github.com/kestrel-mobile/perch'>\n")
	for _, vm := range vms {
		fmt.Fprintf(w, "    <perch:vm name='%s' port='%s' address='%s'%s/>\n", escape(vm.Tenant+"/"+vm.Name), escape(vm.Port), vm.Address, optionalAttributes(vm))
	}
	fmt.Fprint(w, "  </perch:vms>\n</metadata>\n<devices>\n")
	for _, vm := range vms {
		fmt.Fprintf(w, "  <interface type='ethernet'>\n    <mac address='%s'/>\n    <target dev='%s'/>\n    <model type='virtio'/>\n    <mtu size='%d'/>\n  </interface>\n",
			escape(vm.MAC), escape(vm.Port), mtu)
	}
	fmt.Fprint(w, "</devices>\n")
}

func optionalAttributes(vm TicketedVM) (text string) {
	if !vm.Groups.IsZero() {
		text = fmt.Sprintf(" groups='%s'", escape(vm.Groups.String()))
	}
	if vm.Untracked {
		text += " untracked='true'"
	}
	if vm.Ticket != "" {
		text += fmt.Sprintf(" ticket='%s'", escape(vm.Ticket))
	}
	return text
}

func escape(text string) string {
	var b strings.Builder
	_ = xml.EscapeText(&b, []byte(text)) // a Builder cannot fail
	return b.String()
}
