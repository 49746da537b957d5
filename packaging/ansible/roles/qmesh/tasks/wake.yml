---
- name: Ask
  ansible.builtin.import_tasks: ask.yml

- name: Look for the host's first manifest
  ansible.builtin.stat:
    path: "{{ qmesh_dir }}/manifests/000001.manifest"
    get_checksum: false
  register: qmesh_first

# One that cannot run on what it holds stays silent, and is given the new manifests as a new host is.
- name: Start a stopped host on the manifests that it holds
  when: not qmesh_running and qmesh_first.stat.exists and not ansible_check_mode
  block:
    - name: Start the service
      ansible.builtin.command: # noqa: command-instead-of-module
        argv: [systemctl, start, --no-block, qmesh]
      when: qmesh_package | length > 0
      changed_when: true
    - name: Start a binary
      ansible.builtin.import_tasks: start.yml
    - name: Give it time to meet its neighbours
      ansible.builtin.command:
        argv: "{{ qmesh_run + ['status', '--ready'] }}"
      register: qmesh_woken
      until: qmesh_woken.rc == 0
      retries: 4
      delay: 2
      changed_when: false
      ignore_errors: true # noqa: ignore-errors
