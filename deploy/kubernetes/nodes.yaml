apiVersion: v1
kind: Service
metadata:
  name: catena-node
spec:
  clusterIP: None
  # Pods become ready by reaching each other, so they need their names first. Readiness decides no traffic.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: catena, app.kubernetes.io/component: node}
  ports:
    - {name: catena, port: 7400}
    - {name: datagrams, port: 7400, protocol: UDP}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: catena-node
spec:
  serviceName: catena-node
  # Keep it a multiple of the number of zones. The manual has the steps for lowering it.
  replicas: 3
  # No pod can become ready alone.
  podManagementPolicy: Parallel
  # Kubernetes' own rolling update ignores the disruption budget, and stops a pod while another is away. Run update.sh.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: node}
  template:
    metadata:
      labels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: node}
    spec:
      # Their variables would start with CATENA_, and the program refuses those that it does not know.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: node}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: node}
      containers:
        - name: catena
          image: catena
          args: [node]
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: CATENA_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: CATENA_LISTEN, value: "[$(POD_IP)]:7400"}
            - {name: CATENA_ADVERTISE, value: "$(CATENA_NAME).catena-node.$(NAMESPACE).svc:7400"}
            # The probe, and any command that you run in the pod, asks the pod's own process.
            - {name: CATENA_CLUSTER, value: "$(CATENA_ADVERTISE)"}
            - name: CATENA_MEMBERSHIP
              value: >-
                catena-member-0.catena-member.$(NAMESPACE).svc:7401,
                catena-member-1.catena-member.$(NAMESPACE).svc:7401,
                catena-member-2.catena-member.$(NAMESPACE).svc:7401,
                catena-member-3.catena-member.$(NAMESPACE).svc:7401,
                catena-member-4.catena-member.$(NAMESPACE).svc:7401
            - {name: CATENA_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Kubernetes copies this label from the machine to the pod, by default since 1.35.
            - {name: CATENA_RACK, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: CATENA_DIR, value: /var/lib/catena/node}
            - {name: CATENA_LOG_FORMAT, value: json}
            - {name: CATENA_TLS_CA, value: /etc/catena/ca.crt}
            - {name: CATENA_TLS_CERT, value: /etc/catena/tls.crt}
            - {name: CATENA_TLS_KEY, value: /etc/catena/tls.key}
          ports:
            - {name: catena, containerPort: 7400}
            - {name: datagrams, containerPort: 7400, protocol: UDP}
          # This keeps a new pod unready, and so an update or a drain waiting, until the next process can be stopped.
          # The pod serves meanwhile, and is never killed for waiting.
          startupProbe:
            exec:
              command: [/catena, wait, --for, 20s]
            periodSeconds: 5
            timeoutSeconds: 30
            failureThreshold: 100000000
          # A node that was paused or cut off catches up without a restart. Readiness decides no traffic, so one failure is enough.
          readinessProbe:
            httpGet: {path: "/readyz?caught-up", port: catena}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
            successThreshold: 2
          livenessProbe:
            httpGet: {path: /healthz, port: catena}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          # The node takes half of the limit, and leaves the rest to the page cache. A limit on CPU would stall its chains.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/catena}
            - {name: tls, mountPath: /etc/catena, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        # Commands that you run in the pod, such as an import from a pipe, need temporary files.
        - {name: tmp, emptyDir: {}}
        - name: tls
          secret: {secretName: catena-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
