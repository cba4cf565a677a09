#!/bin/sh
# Replaces each pod that lacks its StatefulSet's present template, members first, and ends once all pods are ready.
# It evicts them, as `kubectl drain` does, so the disruption budget lets one go only while all others are ready.
# It is safe to interrupt and to repeat. NAMESPACE is catena unless you set it.
set -eu
namespace=${NAMESPACE:-catena}

# look sets outdated to each such pod's name and UID, and pending to the sets that are not yet updated and ready.
look() {
	outdated='' pending=''
	for component in member node; do
		state=$(kubectl -n "$namespace" get statefulset "catena-$component" -o \
			'jsonpath={.status.updateRevision},{.metadata.generation},{.status.observedGeneration},{.spec.replicas},{.status.updatedReplicas},{.status.readyReplicas}')
		IFS=, read -r revision generation observed replicas updated ready <<-END
			$state
		END
		if [ "$observed,$updated,$ready" != "$generation,$replicas,$replicas" ]; then
			pending="$pending catena-$component"
		fi
		if [ "$observed" = "$generation" ]; then
			outdated="$outdated $(kubectl -n "$namespace" get pods \
				-l "app.kubernetes.io/name=catena,app.kubernetes.io/component=$component,controller-revision-hash!=$revision" \
				-o 'go-template={{range .items}}{{if not .metadata.deletionTimestamp}}{{.metadata.name}},{{.metadata.uid}} {{end}}{{end}}')"
		fi
	done
}

# evict NAME UID fails while the budget forbids it. The UID spares a pod that has been replaced meanwhile.
evict() {
	printf '{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"%s"},"deleteOptions":{"preconditions":{"uid":"%s"}}}' "$1" "$2" |
		kubectl create --raw "/api/v1/namespaces/$namespace/pods/$1/eviction" -f -
}

said=''
look
while [ -n "$pending" ]; do
	news="waiting for$pending"
	for pod in $outdated; do
		if answer=$(evict "${pod%,*}" "${pod#*,}" 2>&1); then
			news="replacing ${pod%,*}"
			break
		fi
		news="waiting: $answer"
	done
	[ "$news" = "$said" ] || echo "$news"
	said=$news
	sleep 2
	look
done
echo "all pods are updated and ready"
