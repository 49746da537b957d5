---
# On the control machine: the operator's folder, and either a Debian package or a binary.
qmesh_office: office
qmesh_package: ""
qmesh_binary: ""

# A host's name in the mesh is its name in Ansible's inventory. Neighbours reach it at these addresses.
qmesh_addresses:
  - "{{ ansible_host | default(inventory_hostname) | regex_replace('^(.*:.*)$', '[\\1]') }}:7400"
qmesh_seats: 32

# The package and its unit expect these. Change them only with qmesh_binary.
qmesh_command: /usr/bin/qmesh
qmesh_dir: /var/lib/qmesh
qmesh_user: qmesh
qmesh_releases: /usr/lib/qmesh/releases

# Where a host's credentials are written, for whoever sets up its agents. Only root can read it.
qmesh_credentials_file: /root/qmesh-credentials.json

# With a binary there is no unit, and the host is started with no supervisor, behind this command, such as [ip, netns, exec, NAME].
qmesh_start_prefix: []
qmesh_ready_within_s: 120

# For deploy.yml: publish a manifest even if its handover must wait, which may cost rounds and orders.
qmesh_publish_anyway: false

# For gateways.yml. With qmesh_binary it only writes and checks the files, and you install and restart the gateways yourself.
qmesh_gateway_command: /usr/bin/qmesh-gateway
qmesh_gateways_dir: /var/lib/qmesh-gateway
qmesh_gateway_user: qmesh-gateway
