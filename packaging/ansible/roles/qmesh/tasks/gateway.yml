---
- name: Make the gateway's folder
  ansible.builtin.file:
    path: "{{ qmesh_gateway_dir }}"
    state: directory
    owner: "{{ qmesh_gateway_user }}"
    mode: "0700"

# Ansible can lose the output of a command that ends while its machine stalls.
- name: Ask for the host's credentials
  ansible.builtin.command:
    argv: "{{ qmesh_run + ['credential', '--all'] }}"
  register: qmesh_all_credentials
  until: qmesh_all_credentials.rc != 0 or qmesh_all_credentials.stdout | length > 0
  delay: 1
  changed_when: false
  check_mode: false
  no_log: true

- name: Require that the host has the gateway's agent
  ansible.builtin.assert:
    that: qmesh_gateway in (qmesh_all_credentials.stdout | from_json).agents
    fail_msg: "{{ inventory_hostname }} has no agent {{ qmesh_gateway }}. Run deploy.yml first, or delete {{ qmesh_gateway_file }}"
    quiet: true

- name: Write the gateway's own
  vars:
    qmesh_known: "{{ qmesh_all_credentials.stdout | from_json }}"
  ansible.builtin.copy:
    content: "{{ qmesh_known.agents[qmesh_gateway] if item == 'agent' else qmesh_known.viewer }}"
    dest: "{{ qmesh_gateway_dir }}/{{ item }}.credential"
    owner: "{{ qmesh_gateway_user }}"
    mode: "0600"
  loop: [agent, viewer]
  register: qmesh_gateway_credentials
  no_log: true

# The file's paths start at its folder, so it is checked there. After staging, the service still starts the older program, which must accept it too.
- name: Replace its file, if the new one is sound
  ansible.builtin.copy:
    src: "{{ qmesh_gateway_file }}"
    dest: "{{ qmesh_gateway_dir }}/gateway.toml"
    owner: "{{ qmesh_gateway_user }}"
    mode: "0600"
    validate: >-
      sh -c 'cp "$1" "$2" && "$0" check "$2" && { [ ! -e "$3" ] || "$3" check "$2" || ! echo "move the gateways on first: see docs/upgrading.md"; } && rm "$2"'
      {{ qmesh_gateway_command | quote }} %s {{ (qmesh_gateway_dir + '/new.toml') | quote }} {{ qmesh_started_gateway | quote }}
  register: qmesh_gateway_copied

- name: Run it with that file
  ansible.builtin.systemd:
    name: qmesh-gateway@{{ qmesh_instance }}
    enabled: true
    state: "{{ 'restarted' if qmesh_gateway_copied.changed or qmesh_gateway_credentials.changed else 'started' }}"
  throttle: 1
  when: qmesh_package | length > 0
