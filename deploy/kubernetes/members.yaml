apiVersion: v1
kind: Service
metadata:
  name: catena-member
spec:
  clusterIP: None
  # Pods become ready by reaching each other, so they need their names first. Readiness decides no traffic.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: catena, app.kubernetes.io/component: member}
  ports:
    - {name: catena, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: catena-member
spec:
  serviceName: catena-member
  # This number and CATENA_PEERS go together, and are fixed at the first start.
  replicas: 5
  # No pod can become ready alone.
  podManagementPolicy: Parallel
  # Kubernetes' own rolling update ignores the disruption budget, and stops a pod while another is away. Run update.sh.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: member}
  template:
    metadata:
      labels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: member}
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
            matchLabels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: member}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: catena, app.kubernetes.io/component: member}
      containers:
        - name: catena
          image: catena
          args: [membership]
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: CATENA_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: CATENA_LISTEN, value: "[$(POD_IP)]:7401"}
            - {name: CATENA_ADVERTISE, value: "$(CATENA_NAME).catena-member.$(NAMESPACE).svc:7401"}
            # The probe, and any command that you run in the pod, asks the pod's own process.
            - {name: CATENA_CLUSTER, value: "$(CATENA_ADVERTISE)"}
            - name: CATENA_PEERS
              value: >-
                catena-member-0.catena-member.$(NAMESPACE).svc:7401,
                catena-member-1.catena-member.$(NAMESPACE).svc:7401,
                catena-member-2.catena-member.$(NAMESPACE).svc:7401,
                catena-member-3.catena-member.$(NAMESPACE).svc:7401,
                catena-member-4.catena-member.$(NAMESPACE).svc:7401
            # These two count only at the first start. Take about five shards for each node.
            - {name: CATENA_SHARDS, value: "16"}
            - {name: CATENA_NODES, value: "3"}
            - {name: CATENA_DIR, value: /var/lib/catena/membership}
            - {name: CATENA_LOG_FORMAT, value: json}
            - {name: CATENA_TLS_CA, value: /etc/catena/ca.crt}
            - {name: CATENA_TLS_CERT, value: /etc/catena/tls.crt}
            - {name: CATENA_TLS_KEY, value: /etc/catena/tls.key}
          ports:
            - {name: catena, containerPort: 7401}
          # This keeps a new pod unready, and so an update or a drain waiting, until the next process can be stopped.
          # The pod serves meanwhile, and is never killed for waiting.
          startupProbe:
            exec:
              command: [/catena, wait, --for, 20s]
            periodSeconds: 5
            timeoutSeconds: 30
            failureThreshold: 100000000
          # Readiness decides no traffic, so one failure is enough.
          readinessProbe:
            httpGet: {path: /readyz, port: catena}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
            successThreshold: 2
          livenessProbe:
            httpGet: {path: /healthz, port: catena}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: 500m, memory: 1Gi}
            limits: {memory: 1Gi}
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
          requests: {storage: 10Gi}
